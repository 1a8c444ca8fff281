# Both halves' schedulers popped from one list

Case `schedulers_share_consumed_milestones`, found by an independent check of the trainer's fixes.

**Symptom.** Only one half's rate decayed.

**Cause.** The [fix for shared lists](scheduler-copies-shared-list.md) also kept the identity of a list that the
schedulers change.

**Fix.** Such a step is refused by name. [Copying the value on write](scheduler-write-is-reverted.md) failed.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** A comparison of each shared value of up to 64 KiB in every step. Release 0.3.0 trained this Task.
