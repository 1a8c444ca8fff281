# A cached scratch buffer paused the run

Case `cached_buffer_pauses_run_after_failover`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** After a failover or an epoch, a function with `lru_cache` had "another result".

**Cause.** The checksum covered the in-place writes of the step that created the result.

**Fix.** A result is not compared if each use in the steps first overwrites it, or only calls an `update` that writes to no other object. Exempting every result that changes in place would accept an accumulator, which a failover loses.

**Test.** tests/model/test_code_patterns.py.

**Cost.** Not measured.

**Open.** Other ways to overwrite a buffer, such as `buffer[:] = value` in a loop, still pause the run. Since [large caches have checksums](failover-empties-functools-cache.md#numpy-arrays-and-large-caches),
that includes a cache of over 128 buffers, as an independent test found. Omitting those checksums would again accept a large cache of trained weights. `xfail` in tests/known_issues/test_shared_value_limits.py.
