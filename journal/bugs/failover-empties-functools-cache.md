# A failover silently emptied a `functools.cache`

Case `failover_empties_functools_cache`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A cached method copied the weights of step 10. A new leader took another copy, and the run finished with other weights.

**Cause.** The guard compared the wrapper's pickle, which is only its name.

**Fix.** A state has a checksum of each result that a step has cached in a function of the user. A new leader whose result differs pauses the run before that step commits.
A restore empties a cache that holds a result of a discarded step.

**Rejected.** Restoring the results would copy every constant table with each commit, and a bounded cache has no interface for it.
Calling the function again to compare would repeat its side effects in the instance that trains.

**Limit.** The pause comes only after a failover, when the result is already lost. A result that is changed in place later, and a cache of over 128 results, are not compared.

**Test.** tests/model/test_indirect_state.py.

**Cost.** Not measured. Each result is hashed once.
