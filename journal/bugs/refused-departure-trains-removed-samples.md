# A refused departure left the rows of removed samples in the store

Case `refused_departure_trains_removed_samples`, found by an independent test of the row store.

**Symptom.** A connected client had removed 5 samples without ids. They trained in every later epoch, without a drop.

**Cause.** The client announced a departure instead of withdrawing rows. The drop guard refused it and expected a timeout, but no window waited for the client.

**Fix.** The recheck withdraws all rows of each sample list that the client cannot reproduce, and then announces the departure. Training waits for the client, so its timeout and the guard apply.

**Test.** `test_rows_of_every_lost_sample_list_are_withdrawn_before_the_departure` in tests/client/test_recheck.py.

**Cost.** A client whose data is then restored uploads again. Not measured.
