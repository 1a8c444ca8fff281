# `run wait` ignored its timeout

Case `wait_ignores_timeout`, found by an independent test of the operator's commands.

**Symptom.** It polled for ever once all replicas were down.

**Cause.** Only its first request had a deadline.

**Fix.** Each poll gives up after `--timeout` seconds without a leader.

**Test.** tests/cli/test_run_wait.py.

**Cost.** A script that waits through a longer outage needs a larger `--timeout`.
