# A restored labels file stayed refused

`restored_csv_stays_refused`, found by an independent test of the clients. A client restarted while `labels.csv` also listed its
validation rows. With the original file back, it refused every later epoch, because "samples moved".

**Cause.** Every load recorded its rows as trained. A load within an epoch serves only the committed sample list.

**Fix.** Such a load is still checked, but recorded only if it has the committed samples, or if the client has no record of its split.

**Test.** `test_rows_outside_the_committed_list_are_not_recorded_as_trained` in tests/client/test_validation_split.py.
**Cost.** One more read of the saved sample list for each load within an epoch.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
