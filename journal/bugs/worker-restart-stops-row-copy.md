# A restart of the workers stopped the copy for good

Case `worker_restart_stops_row_copy`, found by a review of the row store.

**Symptom.** After a hung gateway was replaced during a copy, that replica never fetched a row again.

**Cause.** The restart reset the store's transfers, but not the copier's list of the same transfers, whose bytes then filled its transit limit.

**Fix.** The restart builds a new `RowCopier`. All of its state follows from the next inventories.

**Failed attempt.** The first test passed without the fix, because the simulated store is far below the transit limit.

**Test.** `test_copy_continues_after_a_restart_of_the_workers`.

**Cost.** The transit limit grows from its minimum again.
