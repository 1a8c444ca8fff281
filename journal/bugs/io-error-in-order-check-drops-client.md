# One I/O error made a client refuse its epoch

`io_error_in_order_check_drops_client`, found by an independent test of the clients. An outage of 2 s during a dataset call cost a
whole timeout and samples. 0.3.0 did not have this bug.

**Cause.** An interrupted check of the epoch's order counted as failed for good.

**Fix.** The check keeps its probes and snapshots, and is repeated before the next use of the dataset.

**Test.** tests/client/test_order_probes.py. **Cost.** The snapshots stay in memory during the outage.
