# `run wait` omitted the losses of a past run

Case `wait_omits_losses_of_past_run`, found by an independent check of [the earlier
fix](wait-fails-for-finished-run.md).

**Symptom.** It exited with 0 without stating what an epoch lacked.

**Cause.** The list of runs had no losses.

**Fix.** It has them.

**Test.** tests/cli/test_run_wait.py.

**Cost.** None.
