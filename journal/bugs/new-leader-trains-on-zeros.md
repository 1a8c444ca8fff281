# A new leader ran a step on zeros in the instance that trains

No case. Found by a review of the code that runs a Task on invented data.

**Symptom.** If the first step opens a log file, a new leader repeated that step on zeros. Whatever it left outside the restored state stayed in the instance that trains.

**Cause.** Only a step opens such a file, and the restored step counter is past it.

**Fix.** Another instance takes that step, and the instance that trains takes over its files.

**Limit.** An object that refers to its own instance, such as a logger that holds the Task, cannot be taken over. Then the instance that trains still takes the step. A library's global state sees the step in either case.

**Failed attempt.** Redirecting such an object's attributes from the other instance to the one that trains. The other instance was then released, and its `weakref.finalize` closed the adopted file, which paused the run
(`log_with_finalizer_pauses_run`, by an independent test). Keeping that instance would hold a second model and its optimizer state.

**Test.** tests/replica/trainer/test_instances.py.

**Cost.** Not measured. A failover of such a Task builds its models once more.
