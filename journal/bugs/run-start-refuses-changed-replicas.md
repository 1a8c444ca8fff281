# `gpsl run start` refused the right cluster file after a change of the replicas

**Case:** `run_start_refuses_changed_replicas`, found by an independent test of the operator's tools, with a second copy of the operator's bundle.

**Cause.** The command compared `[[replicas]]` with the stored bundle before it had asked any replica.

**Fix.** If they differ, it polls the replicas, and compares the file with the latest set.

**Test.** `test_start_learns_the_replicas_that_its_bundle_lacks`.

**Cost.** A wrong file is refused after one poll, which takes up to `--timeout` if all replicas are silent.
