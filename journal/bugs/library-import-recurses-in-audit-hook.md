# A library's import in a builder could exceed the recursion limit

No case. Found by running the tests on timm's models with that library in a directory on `PYTHONPATH`. No release has this bug.

**Symptom.** `build_client_model` failed with `RecursionError` when it imported timm, in a process that had imported the Task without gpsl.

**Cause.** The audit hook classifies the module that opens a file. For a new directory, that reads the metadata of its distributions, which called the hook again before the result was cached.

**Fix.** The hook ignores the files that it opens itself.

**Test.** tests/model/test_task_data.py.

**Cost.** None.
