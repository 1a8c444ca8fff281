# A failover silently emptied a `functools.cache`

Case `failover_empties_functools_cache`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A cached method copied the weights of step 10. A new leader took another copy, and the run finished with other weights.

**Cause.** The guard compared the wrapper's pickle, which is only its name.

**Fix.** A state has a checksum of each result that a step has cached in a function of the user. A new leader whose result differs pauses the run before that step commits.
A restore empties a cache that holds a result of a discarded step.

**Rejected.** Restoring the results would copy every constant table with each commit, and a bounded cache has no interface for it.
Calling the function again to compare would repeat its side effects in the instance that trains.

**Limit.** The pause comes only after a failover, when the result is already lost. A later in-place change of anything but a tensor or a small NumPy array, and the results after the first 128, are not compared.

**Test.** tests/model/test_indirect_state.py.

**Cost.** Not measured. Each result is hashed once.

## A later change in place

Case `cached_tensor`, found by a review of the manual. The state kept a result's first checksum, which a new leader's first result matched, so a cached counter silently began again.
A result is now hashed again when one of its tensors has another version. Test: tests/replica/trainer/test_late_state.py. Cost: one hash for each such change.

That paused a new leader for a counter that is only logged, as an independent test found (`cached_log_counter_pauses_after_failover`).
A result is no longer compared if every statement that depends on it is its own update, a local assignment or a log call.

## NumPy arrays and large caches

Found by a review of the known issues. A NumPy array has no version, and a cache that one window filled with over 128 results got no checksum at all.
Each save now takes a CRC of a result's NumPy arrays if they total at most 64 KiB. A cache that outgrows 128 results is listed once more, and 128 of them keep their checksums.
Test: tests/replica/trainer/test_late_state.py. Cost: a CRC of at most 8 MiB for each function and save.

Larger arrays and further results stay open. Both would add work to every save that grows with the cache, mostly for constant tables.
