# One corrupt sample of a resized dataset looked like an outage

`corrupt_boundary_sample_stalls_resized_dataset`, found by an independent test of the clients' fixes. The client failed its boundary step until it timed out.

**Cause.** The search for unreadable rows read both epochs in one `set_epoch` state, so every row of the other epoch had a wrong shape.

**Fix.** It selects each chunk's epoch first, as training does. So does the measurement of a burst.

**Test.** tests/client/test_reused_dataset.py. **Cost.** A few more `load_dataset` calls after such a failure.
