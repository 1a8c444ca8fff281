# An in-place normalization was refused at some clients

Case `inplace_normalization_refused`, found by an independent check of [an earlier fix](in-place-augmentation-accepted.md).

**Symptom.** `__getitem__` standardized a view of its stored row. A client that 0.3.0 accepted failed every load of epoch 1, and the drop guard held the run.

**Cause.** That normalization is idempotent only up to rounding. The check compared a row's bytes before and after 63 loads, and its two passes had an odd length.

**Fix.** That comparison tolerates 1e-5 of each value and of the median magnitude. The two passes have their former length, and must still be equal.
A first version used the largest magnitude, so a column of 250,000 hid the erasure of binary ones (`erasure_below_tolerance`).

**Test.** `test_in_place_normalization_that_changes_only_the_rounding_is_accepted`. **Cost.** Two more loads of one sample for each dataset.

**Open.** As in 0.3.0, a row whose last bits differ between the two passes is refused. A tolerance there was rejected: a repeated forward pass must give the same activations.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
