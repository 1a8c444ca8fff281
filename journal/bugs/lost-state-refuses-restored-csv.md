# After a loss of the state directory, a restored labels file stayed refused

The rest of [restored-csv-stays-refused](restored-csv-stays-refused.md), found by an independent test of the clients.

**Symptom.** A client started on an empty state directory while its labels file also listed its validation rows. It refused that file, and then the correct one too, because "samples moved".

**Cause.** Without a stored split, the first load recorded the rows of both files as trained, although it was not the committed list.

**Fix.** Such a load, or an evaluation that precedes it, records a row of both files only if the saved sample list has it.
Rejected: recording nothing, which would also forget the rows that only the labels file lists.

**Test.** tests/client/test_validation_split.py.

**Cost.** If the sample list is lost and the labels file has another length, trained rows that both files list can then move to validation undetected, as they could before that start.
A wrong file of exactly the committed length is still recorded if the list is lost. Delete the state directory's `validation-splits` after correcting it.
