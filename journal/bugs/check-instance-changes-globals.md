# The check's instance of the Task changed the serving instance's globals

Cases `constructor_resets_dataset_value` and `check_rebinds_builder_global`, found by an independent test of the client's checks.

**Symptom.** A class attribute that `load_dataset` had set returned to the constructor's default, and the run reported `is_exact`. A builder that rebinds a global dict caused a `KeyError`.

**Cause.** The client constructed the second instance at the first check, after `load_dataset`, and kept its changes.

**Fix.** It constructs that instance before any `load_dataset`. The instance's changes of global variables and class attributes are reverted, and apply only during the checks.
Those of the instance that checks `split_model` are reverted too.

**Failed attempt.** A second independent test found four more regressions. The check loaded samples with its own instance's globals. Its constructor repeated an edit of an array above 64 KiB,
removed the serving module's hook, or closed the file to which the revert then returned. Samples now load first, the serving Task and model are restored too, and a closed file stays replaced.

**Limit.** A change of a library's state, such as a removed `TemporaryDirectory`, or inside an array above 256 MiB, is not reverted.
The client compares up to 4,096 evenly spaced elements of such an array around the check's constructor and builder, and refuses a change. An edit of a small part escapes that.
A tensor's version would also refuse an idempotent edit, and a full checksum would read all pooled data at each start.

**Test.** tests/client/test_global_changes.py and test_check_instance.py.

**Cost.** Not measured: one shallow copy of the global state, and a copy of its arrays, for each such instance.
