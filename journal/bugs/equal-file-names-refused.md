# Open: an equal file name counts as a moved sample

**Case:** `clients_equal_file_names_refused`, found by an independent test of the clients. Also in 0.3.0, except for the parts of a `ConcatDataset`.

**Symptom.** `train/` and `validation/` numbered their files independently. Training removed `0023.png`, and validation gained another image of that name.
The client reported moved samples, and the drop guard held the run.

**Cause.** The check compares ids. The removed image is gone and has no stored fingerprint, so a real move of that file leaves the same state and datasets.

**Attempt, undone.** Ignoring ids if both datasets use some for different samples accepted the case. It also accepted the real move, silently
(`test_sample_cannot_move_between_independently_numbered_datasets`), which is worse. Renaming the new file ends the refusal.

**Test.** `test_validation_can_reuse_the_id_of_a_removed_training_sample` (`xfail`). **Cost.** None.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
