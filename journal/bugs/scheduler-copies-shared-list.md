# A scheduler missed the changes to a list of the Task

Case `scheduler_copies_shared_list`, found by a review of the trainer's fixes.

**Symptom.** A schedule that depends on the recorded losses never lowered the rate, also without a fault.

**Cause.** The restore before step 1 gave the scheduler a copy.

**Fix.** A state names the scheduler's attributes that are shared plain data. A restore keeps their identity, and
overwrites only those that have changed. That includes [inner schedulers and helpers](scheduler-helper-loses-data.md). Those
of a state of 0.3.0 are still copied.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** With a `pipeline_depth` above 1, a change of a value that the client-side scheduler shares is refused.
