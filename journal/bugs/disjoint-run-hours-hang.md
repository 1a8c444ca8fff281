# A run with a store waited for hours that never came

**Case:** `disjoint_run_hours_hang`, found by an independent test of liveness. The run stayed in `starting` without an error.

**Cause.** The hours were compared only for runs that need their clients together. A run with a store, or `gpsl evaluate`, still needs each client within the run's hours.

**Fix.** Such a run is refused at its start. If the leader learns the hours later, it pauses the run once it waits for that client, so one that has uploaded everything pauses nothing.

**Test.** `test_client_whose_hours_lie_outside_those_of_a_run_with_a_store_pauses_it`. **Cost**, not measured: one cached comparison for each distinct schedule and hour.
