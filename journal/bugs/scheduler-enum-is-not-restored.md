# A restore reset a scheduler's Enum

Case `scheduler_enum_is_not_restored`, found by an independent check of the trainer's fixes.

**Symptom.** After a restart, the scheduler was in its first phase again.

**Cause.** Every Enum member counted as a constant.

**Fix.** Its name is saved. See [the shared fix](scheduler-deque-is-not-restored.md).

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** None.
