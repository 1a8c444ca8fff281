# A slow `get_sample_ids` timed a healthy client out

Case `slow_sample_ids_time_out`, found by an independent check of [the comparison of ids](swap-escapes-order-probes.md).

**Symptom.** With a call that took half of `departure_timeout_s`, the client departed at an epoch's end.

**Cause.** An inventory made three calls in a row, and none counted as completed loading.

**Fix.** Every call in a run, including those of the split check, goes through `DatasetSource`, which reports it.

**Test.** tests/client/test_epoch_order.py. **Cost.** None. The additional calls remain.
