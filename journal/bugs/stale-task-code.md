# The next run trained the Task's old code

Case `stale_task_code`, found by an independent test of Tasks.

**Symptom.** After an edit on every host, a run had exactly the earlier weights, and a restart switched to the new code
in mid-run.

**Cause.** Python caches modules, and nothing that the hosts compared covered the code.

**Fix.** Trainers and clients import the Task's modules again for a new or continued run if a file has changed
(`model/task_modules.py`). The build has a digest of them, so a replica with other code does not train the run until
`accept-build`. A new trainer process for each run was rejected: it does nothing for clients, and a replay of the ledger
would start one for every past run.

**Test.** tests/model/test_task_code.py.

**Cost.** Ledger record 5. Correcting a Task within a run now needs `gpsl replicas accept-build`. A module that cannot
be imported twice needs a restart after an edit. The digest omits modules that only a method imports.
