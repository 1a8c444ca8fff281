# A client-side rate depended on timing

Case `scheduler_reads_server_state`, found by an independent, model-run reading of the trainer, and reproduced in one
process.

**Symptom.** At a depth above 1, a `LambdaLR` that reads a counter of `compute_loss` was accepted if the counter
mattered only after step 4.

**Cause.** The server-side steps run ahead of the client-side updates.

**Fix.** Each update compares the numbers, flags and strings that the scheduler's functions name, and pauses the run if
a server-side step has changed one. The same rule for the optimizer's hooks was rejected, because it refuses a hook that
logs the step. [It sees its own window](hook-reads-server-step.md).

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
