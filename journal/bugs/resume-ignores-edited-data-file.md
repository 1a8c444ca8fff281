# `run resume` did not notice an edited data file of the Task

No case. Found while extending the [proof of the Task](outdated-label-table-trains.md) to data files.

**Symptom.** After an edit of a label table, a resumed run went on with the table that the leader had loaded, without a message.

**Cause.** The commands that select the loaded Task compared only its source files.

**Fix.** They also compare the digest of each data file that the Task does not write itself.

**Test.** tests/replica/coordinator/test_task_changes.py.

**Cost.** Not measured. The leader hashes those files once for each such command, and handles nothing else meanwhile.
