# Each removed row reloaded the dataset

`removed_rows_reload_dataset`, found by an independent test of the clients. After the removal of 80 adjacent rows and a restart,
the client called `load_dataset` 75 times while the rows were dropped.

**Cause.** Every report of a burst with a missing row discarded the dataset, to find restored rows, even after the leader had
accepted the burst.

**Fix.** The client reloads when the leader repeats the failed request, as it does while it waits for the rows. Other reports cause a
reload only after 10 s, or 10 times the load's duration if that is longer.

**Test.** `test_missing_rows_are_reloaded_for_a_repeated_request_or_after_an_interval` in tests/client/test_local_state.py.
**Cost.** Rows that return after their burst has outlasted `departure_timeout_s` may be dropped, on record, for that interval longer.
