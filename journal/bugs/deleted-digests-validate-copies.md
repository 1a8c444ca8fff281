# Copies were validated after a stopped client lost its pixel digests

Case `deleted_digests_validate_copies`. Found by a review of the manual.

**Symptom.** The run's file in `trained-images` was deleted while the client was stopped. Copies of the images that had trained were then validated.

**Cause.** Nothing recorded that the file had existed.

**Fix.** The first inventory with images creates the file, and the split history says so. A missing file is then a gap, so the client decodes its training images again.

**Limit.** The file of an earlier run is not checked. A restored backup of the same epoch has both files, and nothing shows that they are outdated:
`test_copies_are_skipped_after_a_restore_of_a_backup_of_the_same_epoch` is an expected failure.

**Test.** `test_copies_are_skipped_after_a_stopped_client_has_lost_its_digests`.

**Cost.** One field in format 2 of the split histories.
