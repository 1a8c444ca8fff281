# A client loaded samples long after its hours

Case: `client_loads_samples_outside_hours`. Found by an independent test of policies and hours.

**Cause.** Only a timer of the event loop applied the hours, and an inventory blocks that loop.

**Fix.** An inventory, the opening of an allocation and an evaluation's listing check the hours before each sample, and end with `HoursEndedError`. That is no `Exception`, so no handler takes it for an unreadable sample, or lists the split without its validation data. In the case, the last load is 1 s after the end.

**Cost.** `load_dataset` and the probes are repeated in the next period. A request that was interrupted, and has not added to its stored hashes since, runs to its end even outside the hours. Otherwise it might never end.

**Test.** tests/client/test_interrupted_inventory.py.
