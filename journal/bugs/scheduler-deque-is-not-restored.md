# A restore reset a scheduler's deque

Case `scheduler_deque_is_not_restored`, found by an independent check of the trainer's fixes.

**Symptom.** After a restart, the milestones applied again.

**Cause.** The [fix for wrapping schedulers](warmup-wrapper-is-refused.md) saved nothing for a value that it could not
describe, and took the new scheduler's instead.

**Fix.** `SchedulerCodec` saves containers, Enum members and helpers' attributes and slots. It records every object that
a restore takes from the new scheduler, and refuses by path a step that adds, removes or replaces one.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** One comparison of those objects in each window. A scheduler that assigns another function to an attribute is
refused.
