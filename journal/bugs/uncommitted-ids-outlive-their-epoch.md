# Ids of an uncommitted list became permanent

**Case:** `uncommitted_keys`, found by an independent test of the clients. A client listed a wrong labels file, left during the drop guard's hold,
and refused its corrected files in every later epoch.

**Cause.** Only an inventory of the same epoch replaced the [provisional keys](untrained-list-refuses-restored-labels.md).

**Fix.** An inventory of a later epoch does so too, unless its request carries an allocation of that list's epoch, whose first use may be the boundary step.

**Failed attempt.** Discarding keys that are still listed hid an overlap (`test_augmentation_does_not_hide_an_overlap`). They stay provisional.

**Test.** `test_later_epoch_keeps_the_ids_of_an_unused_list_only_if_it_has_committed`. **Cost.** One more read of the split file in each epoch.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
