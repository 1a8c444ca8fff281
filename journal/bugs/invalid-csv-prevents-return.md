# A repaired labels file did not bring its client back

Case `invalid_csv_prevents_return`, found by an independent test of the clients.

**Symptom.** A client whose labels file was invalid for one timeout stayed out of the epoch, and lost 294 of 300 samples.

**Cause.** Only a `DataError`, an `OSError` and a `MemoryError` counted as an outage. Any other error marked the client as defective.

**Fix.** Every failure to load an epoch is an outage, whichever parser raised it. A client returns only after it has loaded the
committed list, so a lasting error costs no second timeout.

**Test.** `test_failed_load_of_a_dataset_is_an_outage` in tests/client/test_task_state.py. **Cost.** None.
