# Both halves' schedulers popped from one list

Case `schedulers_share_consumed_milestones`, found by an independent check of the trainer's fixes.

**Symptom.** Only one half's rate decayed.

**Cause.** The [fix for shared lists](scheduler-copies-shared-list.md) also kept the identity of a list that the
schedulers change.

**Fix.** A scheduler's step copies a shared value on write. If the Task changes it too, the step is refused.

**Test.** tests/training/test_scheduler_objects.py.

**Cost.** A copy and a comparison of each shared value in every step. One that starts above 64 KiB counts as a constant.
