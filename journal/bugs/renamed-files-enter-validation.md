# Open: a few renamed files enter validation

**Case:** `clients_moved_images_validated` (`renamed`), found by an independent test of the clients. Also in 0.3.0.

**Symptom.** A clinic moved 5 trained files from `images/` to `validation/`, and their rows to `validation.csv`. They were validated on.

**Cause.** Their ids are new, and the client has fingerprints of only 17 training samples. For any other sample, the stored state and the datasets
are the same as if the clinic had deleted it and added another image. After a conversion to another format, no fingerprint matches either.

**Attempts.** The [search among new ids](renamed-directory-redraws-split.md) is kept, but needs two of the 17 samples to move.
Refusing every load in which training has lost an id and validation has gained one caught the case. It was undone, because it refuses ordinary changes
(`test_training_can_shrink_while_validation_grows`). A fix needs a new stored format with a fingerprint of every trained sample, and was not built.

**Test.** `test_few_renamed_samples_cannot_move_to_validation` (`xfail`). **Cost.** None.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
