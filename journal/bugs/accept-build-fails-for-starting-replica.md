# `accept-build` failed for a replica that was starting

Found by a review of the commands.

**Symptom.** Directly after a replica's restart, `gpsl replicas accept-build` failed at once, whatever its `--timeout`.

**Cause.** It waited only for a replica that was loading the Task, not for one that was unreachable or had no trainer yet.

**Fix.** It retries all three until the timeout. An unknown replica still fails at once.

The same review found that `run sign-task --example-data` did not say why it refuses a run of 0.5.0 whose package contains the example data. The error now suggests omitting the option.

**Tests.** tests/cli/test_accept_build.py, and `test_sign_task_suggests_omitting_example_data_for_another_package`. **Cost.** The error for a stopped replica takes `--timeout`.
