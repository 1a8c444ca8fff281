# A column of `normal` and `abnormal` made a labels file invalid

`normal_abnormal_column_refuses_labels`, found by an independent test of the clients' fixes. 0.3.0 read the file's `findings` column correctly.

**Cause.** [The choice among columns](free-text-findings-win-over-labels.md) took `normal` for a finding, so two lists differed.

**Fix.** If the first candidate lists classes, only other columns that list classes can contradict it.

**Test.** tests/data/test_labels.py. **Cost.** None.
