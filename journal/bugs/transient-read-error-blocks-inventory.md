# A transient read error blocked the inventory

Case `transient_read_error_blocks_inventory`, found by an independent test of the order proof. No release has this bug.

**Symptom.** One read in 3,000 timed out, and a client with 6,000 rows without ids never finished its inventory.

**Cause.** The order proof loads all rows. The first host error aborted it, and each session started again at the first row.

**Fix.** A pass over all rows repeats the failed batch: at least 3 and at most 32 attempts, within `probe_timeout_s`. The hash is unchanged.
Ending the proof at the error was rejected, because later epochs inherit its length.

**Test.** `test_transient_read_errors_neither_abort_nor_change_a_pass_over_all_rows` in tests/client/test_sample_order.py.

**Cost.** An outage during the pass is reported after those attempts. Not measured.
