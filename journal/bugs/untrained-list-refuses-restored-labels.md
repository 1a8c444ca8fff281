# An uncommitted list counted as trained

**Cases:** `untrained_list_refuses_restored_labels` and `split_before_first_step_is_refused`, found by an independent test of the clients. A client refused its restored
labels file after the drop guard had held a wrong one, and a first validation file before step 1.

**Cause.** Every inventory added its ids to the stored training keys, which never shrank.

**Fix.** The keys that an inventory adds are provisional until that epoch's allocation arrives. Another inventory of the epoch replaces them.

**Tests.** `test_listed_rows_can_move_to_validation_only_before_their_list_commits`, `test_restored_labels_replace_an_uncommitted_list_of_validation_rows`.

**Cost.** A client reads its split file once more in each epoch, and writes it once more if it has new samples.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
