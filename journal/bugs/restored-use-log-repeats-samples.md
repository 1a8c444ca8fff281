# A use log from a backup repeated samples

Case `restored_use_log_repeats_samples`, found by an independent test of the order proof.

**Symptom.** A client without ids got its state directory from a backup of step 1 at step 10, and its table came back partly reversed. 8 rows trained twice.

**Cause.** The restored log lacked the later uses, but counted as complete.

**Fix.** An inventory saves a snapshot: the fingerprints of the hashed samples, in the format of a use log.
At its first chunk, a log takes the snapshot's entry for each earlier position that it lacks. A moved sample is then refused, and a corrected one passes.

Logging every sample as used at the inventory passed the test, but would refuse a move of unused samples, and any correction before the first request.
Requiring the proof after a gap was not built: an absence leaves a gap too, so a returning client with one corrected sample would depart.

**Test.** `test_use_log_from_a_backup_repeats_no_sample` and the next test in tests/client/test_sample_order.py.

**Cost.** Each inventory of a dataset without ids makes a second pass, with the proof's time limit plus one chunk. A slower dataset has only a random part saved.
After a restart, dropped samples count as used, so a change of one that has a duplicate counts as a move. [One measurement](../decisions/where-the-time-goes.md#the-cost-of-the-fixes) has 4.2 loads instead of 2.2.
