# A client that missed the opening lost the epoch

Case: `no_return_after_boundary`. Found by an independent test of the sampling.

**Symptom.** A client timed out at an epoch's boundary and was back 4 steps later. The next 1,250 steps used none of its
samples.

**Cause.** Only a client with an allocation could return, and only the opening gave one.

**Fix.** The client takes its inventory alone. `AdmitClient` interleaves its slots uniformly into the whole epoch and
keeps those still ahead, which is the state of a member that departed at the opening. It then [returns like any
other](return-bias.md).

**Rejected.** Keeping an absent client in the draw with its last known size: it may come back with another size, or
never have reported one.

**Cost.** 4 bytes in the ledger for each later slot. The schedulers' horizon stays as it was.

**Tests.** `test_client_that_has_missed_the_opening_enters_the_epoch` in
tests/simulations/cluster/test_epoch_membership.py, and `misses_opening` in tests/audit/test_return_limits.py.
