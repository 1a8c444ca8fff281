# Other code evaluated a stopped run

**Case:** `stopped_run_validates_other_code`, found by an independent test of the operator's tools. After a pause, the installation of the next
Task and `gpsl run stop`, the final loss was 0.133 instead of 0.352, and `export --best` chose that step.

**Cause.** Any build may lead a finished run, so that the next one can start. That leader also evaluated it.

**Fix.** If its Task's digest is not the recorded one, the evaluation fails on record, with that cause,
unless [another replica takes over](one-replica-fails-final-evaluation.md). Refusing to lead was rejected:
`gpsl run start` awaits a final evaluation, and `accept-build` needs a run in progress.

**Test.** `test_only_the_recorded_code_evaluates_a_finished_run`. **Cost.** Such a run has no final metrics. Stop it before changing the Task.
