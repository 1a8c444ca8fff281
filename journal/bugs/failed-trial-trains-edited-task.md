# After a failed trial, the successor trained edited code

Case: `failed_trial_trains_edited_task`. Found by an independent test of the core. The run ended with an accuracy near 0, and passed its audit.

**Cause.** Every host imports the Task again for the successor, and any code is accepted before a run's first state.

**Fix.** The successor inherits the abandoned run's build. With other code it waits for the old files, or for `accept-build`.

**Cost.** A field in ledger record 7.

**Tests.** `test_successor_of_an_abandoned_run_trains_only_its_code` in tests/replica/coordinator/test_task_changes.py.
