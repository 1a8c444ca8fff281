# Before an epoch, the absent clients were the whole pool

Case: `successor_guard_holds`. Found by an independent test of the sampling.

**Symptom.** After a failed trial, one absent client with 100 of 40,100 samples held the new run: "1 of 1 clients with
100 of 100 samples".

**Cause.** Without an epoch, the guard had no sample counts of present clients.

**Fix.** Before a run's first epoch, and before a continued run reopens one, the guard judges against the run's
holdings. It costs nothing.

**Test.** `test_departure_before_the_first_epoch_counts_against_all_holdings` in tests/replica/coordinator/test_drop_guard.py.
