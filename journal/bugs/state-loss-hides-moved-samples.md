# Open: a state loss hides moved samples

**Case:** `clients_moved_images_validated` (`state_loss`), found by an independent test of the clients. Also in 0.3.0.

**Symptom.** 5 trained rows moved to `validation.csv`, and the client started on an empty state directory. It departed for one epoch, and then validated on them.

**Cause.** The split and the sample lists are gone. The records and the ledger hold only indices, counts and digests of the trained ids.

**Attempt, undone.** Refusing a training set that is shorter than a lost committed list caught the case. It also refused, in every later epoch, a clinic that had
only removed rows (`test_training_can_shrink_or_grow_after_a_state_loss`), and it cannot see a move beside added rows.
Only the digest tells those cases apart, and testing it takes one hash for each subset of the validation ids. A fix needs a copy of the ids outside the state directory, and was not built.

**Test.** `test_samples_cannot_move_to_validation_during_a_state_loss` (`xfail`). **Cost.** None.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
