# A key that no scheduler reads paused a pipelined run

Case `scheduler_alias_refuses_unread_key`, found by an independent check of the trainer's fixes.

**Symptom.** "the client-side scheduler shares 'hyperparameters'".

**Cause.** The [fix for shared lists](scheduler-copies-shared-list.md) compared the whole dict.

**Fix.** If the scheduler's methods or string attributes name some of its keys, only those are compared. The client half
saves the dict as it was built, so the state does not depend on timing.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** A read by a computed key needs [another check](scheduler-reads-computed-key.md).
