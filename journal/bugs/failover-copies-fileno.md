# A failover copied the result of fileno()

Case `failover_copies_fileno`, found by a check of an earlier fix.

**Symptom.** The new leader got a number that names another file or none.

**Cause.** [Only `os.open`](failover-restores-file-descriptor.md) marked its result, and only in the first steps.

**Fix.** The Task's source shows which attributes and globals get `fileno()`, `os.open` or `os.dup`. One that keeps its
constructor's value is not saved. One that a step assigns pauses the run by name. A number that passes through another
function first is not recognized.

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
