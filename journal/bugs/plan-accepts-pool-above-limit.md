# `gpsl plan` accepted a pool that no run accepts

Case: `plan_accepts_pool_above_limit`. Found by an independent test of the operator's tools.

**Symptom.** 1.1 billion samples got a forecast. **Cause.** Only the leader checked `MAX_POOL_SAMPLES`.

**Fix.** `Workload` checks it, also for `gpsl simulate`. **Cost.** None.

**Test.** A row of the invalid workloads in tests/simulation/test_workload.py.
