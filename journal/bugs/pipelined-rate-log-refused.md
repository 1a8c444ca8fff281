# A hook that logged the scheduler's factor was refused

Case `pipelined_rate_log_refused`, found by an independent check of the trainer.

**Symptom.** At a depth of 3, a `LambdaLR` function stored its factor, a hook printed it, and the run paused.

**Cause.** The client-side update assigned an equal value, but [the check](hook-reads-server-step.md) compared identities.

**Fix.** It compares values. A variable to which the halves assign different values is still refused.

**Test.** tests/replica/trainer/test_hook_values.py.

**Cost.** None.
