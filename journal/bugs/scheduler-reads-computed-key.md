# A client-side scheduler read a later step's data

Case `scheduler_reads_computed_key`, found by an independent reading of the trainer.

**Symptom.** At a depth of 2, the client-side rate was 0.005 if the server half was one window ahead, and otherwise 0.0067.

**Cause.** Only the keys that the scheduler names were [compared](scheduler-alias-refuses-unread-key.md). Its methods could
also read the Task's counter through an attribute.

**Fix.** While it steps, the scheduler gets a copy of a changed dict that refuses each read of a changed entry by name.
Its methods see [their own window's](hook-reads-server-step.md) scalars and tensors, as hooks do. The copy could not
imitate a subclass of `dict`, which remains a known issue, as do containers that a method reaches through the Task.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** At a depth above 1, each step of the scheduler compares the entries of a changed dict. A scheduler of the
Task's own class adds two scans of its variables to each server-side step.
