# The collected validation outputs had no memory limit

Found by a review of the manual.

**Symptom.** Large outputs of many samples could exhaust the leader before the metrics ran. The next leader would repeat that evaluation.

**Cause.** Only the metrics ran under a limit.

**Fix.** After each 64 MiB of outputs, the evaluation fails if they exceed the memory that is still available. The metrics need a copy of them, so such an evaluation could not have succeeded.

**Limit.** Another process can still take the memory during the metrics.

**Test.** `test_collected_outputs_fail_the_evaluation_before_they_exhaust_the_memory`, with a replaced measurement. It was not run under a real memory limit.

**Cost.** One read of `/proc` for each 64 MiB.
