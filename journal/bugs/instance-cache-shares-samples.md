# Simulated clients shared a cache that the constructor had created

Case `instance_cache_shares_samples`, found by an independent test of simulated clients.

**Symptom.** With `self.read_row = functools.lru_cache(...)(self.read_row)`, the clients of a process trained on each other's samples.

**Cause.** Each client got its own cache only for a class attribute.

**Fix.** It also gets one for an object's cache of a method, a partial function or a closure.

**Limit.** A cache that the constructor or the builder has already filled stays shared, because a new one would lose those results.

**Test.** The stores `instance_cache` and `closure_cache` in tests/client/test_shared_task.py.

**Cost.** Not measured: one cache for each client.
