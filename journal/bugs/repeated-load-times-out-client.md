# Two repeated `load_dataset` calls timed a healthy client out

`repeated_load_times_out_client`, found by an independent test of the clients' fixes. With a reused dataset, and a call that took
over half of `departure_timeout_s`, the client departed in the boundary step.

**Cause.** One forward request [repeated the call](set-epoch-makes-weights-timing-dependent.md) for the tail's epoch, and then for the head's.

**Fix.** The head, whose epoch was loaded last, is read first. The step's batches stay in memory until it commits, so its backward
pass and a repeated request call nothing. Rejected: skipping a slow call if no probe changed, because the weights would depend on timing.

**Test.** tests/client/test_reused_dataset.py. **Cost.** Such a client holds the inputs of its share of one step.
