# A scheduler that a step created made the state unreadable

Case `late_inner_scheduler_blocks_restore`, found by an independent check of the trainer's fixes.

**Symptom.** Each restore raised a TypeError.

**Cause.** The new scheduler had no object to load that state into.

**Fix.** That step is refused before it commits. See [the shared fix](scheduler-deque-is-not-restored.md).

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** Such a scheduler must create the other in its constructor.
