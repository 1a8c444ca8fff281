# A sample's `SystemExit` or `CancelledError` escaped the client's checks

Case `sample_exit_ends_client`, a lead from an independent check of [the trainer's fix](task-base-exception-ends-replica.md).

**Symptom.** One such sample ended the client, or failed its whole dataset. In `load_validation_dataset`, it failed training too.

**Cause.** The handlers around a load catch `Exception`.

**Fix.** Both become a `RuntimeError` where the Task is called, so the sample is unreadable like any other. The exit code 143
passes, because a command's SIGTERM handler raises it inside whatever code runs.

**Test.** tests/client/test_task_state.py. **Cost.** None.
