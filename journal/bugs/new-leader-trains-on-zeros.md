# A new leader ran a step on zeros in the instance that trains

No case. Found by a review of the code that runs a Task on invented data.

**Symptom.** If the first step opens a log file, a new leader repeated that step on zeros. Whatever it left outside the restored state stayed in the instance that trains.

**Cause.** Only a step opens such a file, and the restored step counter is past it.

**Fix.** Another instance takes that step, and the instance that trains takes over its files.

An attribute of such an object that is the other instance or one of its layers gets the counterpart in the instance that trains. A review of the known issues found that gap.

**Limit.** An object that refers to its own instance in another way, such as a closure or a bound method, cannot be taken over. Then the instance that trains still takes the step, and its restore follows. A library's global state sees the step in either case.

**Test.** tests/replica/trainer/test_instances.py.

**Cost.** Not measured. A failover of such a Task builds its models once more.
