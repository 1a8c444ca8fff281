# A row request from before the first epoch ran after all later ones

Case `early_upload_request_is_starved`, found by an independent test of the row store.

**Symptom.** A window waited for a client while the others uploaded the rest of the run. The client departed as `no_progress`.

**Cause.** A request's priority is the index of the window that needs its rows, and it is never raised. Before the run had a schedule, the estimate assumed windows of one step. The same happened whenever the schedule's windows grew.

**Fix.** The estimate errs towards earlier windows. It assumes the longest windows that the run allows, and is 0 before the initialization.

**Failed attempt.** Assuming the longest windows before the initialization too still gave indices after the run's end, because the first reports can overestimate the pool.

**Test.** tests/simulations/cluster/test_upload_priorities.py.

**Cost.** Up to two earlier requests of each client can precede the rows of the first window. Not measured.
