# Simulated clients shared a cache that the constructor had created

Case `instance_cache_shares_samples`, found by an independent test of simulated clients.

**Symptom.** With `self.read_row = functools.lru_cache(...)(self.read_row)`, the clients of a process trained on each other's samples.

**Cause.** Each client got its own cache only for a class attribute.

**Fix.** It also gets one for an object's cache of a method, a partial function or a closure.

If the constructor or the builder has filled it, each client gets a copy with those results. A review of the known issues found that gap.

**Limit.** A cache with over 1,000 such results stays shared, because each client's copy takes time and memory.

**Test.** The stores `instance_cache`, `closure_cache`, `filled_cache` and `filled_cache_new_key` in tests/client/test_shared_task.py.

**Cost.** One cache for each client, which computes and keeps its own later results. With a cache that the Task's constructor has filled,
a simulation of 50 clients used 2,218 MB, against 651 MB before d316f4df (one run of an independent test).
