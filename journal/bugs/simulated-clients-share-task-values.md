# Simulated clients read each other's values in the Task

Cases `simulated_clients_share_validation_set` and `simulated_clients_share_imputation_value`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** In `gpsl simulate`, every client of a process was validated on the last loaded client's set, or imputed that client's median.

**Cause.** The clients of a process share one Task. A load was repeated only if an attribute of the Task itself was replaced, or about 17 rows showed a change.

**Fix.** When another client's turn begins, `SharedTask` undoes what the previous one has changed in the Task, its helper objects, closures, classes and the user's global variables, and repeats the new client's own changes.
A method with `functools.cache` has a cache for each client. The rehearsal and the count of `--data-dir` samples use the same mechanism.

**Rejected.** An instance for each client: its constructor or builder holds a whole model, and global variables would still be shared. A new `load_dataset` at each turn: a step has about 167 turns.

**Limit.** Changes inside an extension's object, an array above 64 KiB, or the results of a module-level cache with more than four, are still shared. So is what the first client does to such a result in the call that creates it. Only the comparison of rows can find them.

**Test.** tests/client/test_shared_task.py.

**Cost.** Each change of client compares the recorded objects. One pair of runs with 900 clients and a million samples on a busy host gave equal weights,
in 133 s instead of 136, with 161 s of user CPU time instead of 146. The newer tree also had other fixes.
A Task that caches pooled data in an attribute now holds it once for each client.
