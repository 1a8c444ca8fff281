# A scheduler's write to the Task's data was undone

Case `scheduler_write_is_reverted`, found by an independent check of the trainer's fixes.

**Symptom.** The loss never saw the warm-up progress that a scheduler wrote to a shared dict.

**Cause.** Each scheduler got a copy of a shared value once it wrote to it.

**Fix.** That mechanism is deleted. Whether the two halves' schedulers should share such a value is ambiguous, so the
step is refused by name.

**Test.** `test_shared_value_that_the_schedulers_change_is_refused` in tests/replica/trainer/test_scheduler_objects.py.

**Cost.** A scheduler that only appends to the Task's log list is refused too.
