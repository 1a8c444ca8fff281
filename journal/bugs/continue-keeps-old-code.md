# A continuation without new limits kept the old code

Case `continue_keeps_old_code`, found by an independent test of the operator's tools.

**Symptom.** After the Task's file was updated without a restart, `gpsl run continue --lr-factor 0.5` and `resume`
trained the old code, and `accept-build` accepted it. All exited with 0.

**Cause.** Only a new run or new limits import the Task again, and nothing compared the imported code with the files.

**Fix.** The leader refuses these commands if a file of its build now has other code, and names the file and both
remedies. Comments do not count, and neither does an unreadable file. Importing again was rejected: a client keeps the
epoch's dataset, so the run would mix both versions. A first attempt changed only the documents.

**Test.** tests/replica/coordinator/test_task_changes.py.

**Cost.** A file that was edited for the next run must be restored before the current one resumes. Only the leader's
files are compared. The clients [follow its code](accepted-build-skips-client.md).
