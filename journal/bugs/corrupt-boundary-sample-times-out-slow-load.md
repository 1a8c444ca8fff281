# An unreadable boundary sample made a client with a slow load depart

Case `corrupt_boundary_sample_times_out_slow_load`, found by an independent test of the clients' fixes.
Reporting the sample repeats `load_dataset` for both epochs of a reused dataset, within one request.
[Several dataset loads shared one timeout](boundary-restart-times-out-slow-load.md) has the fix, the test and the cost.
