# A new horizon undid the Task's reduction of a scheduled rate

Case `longer_horizon_resets_lowered_rate`, found by an independent check of the trainer's fixes.

**Symptom.** A hook divided the rate by 1,000 beside a cosine schedule. After a continuation or a client's entry, the
rate was 1,000 times that of a run that began with the longer horizon. Shown on real processes.

**Cause.** The new scheduler advances without the training steps.

**Fix.** Each state lists the changes of a group's `lr`, or of `base_lrs`, that happened between the scheduler's steps.
The new scheduler gets them before the same steps, so its own rule decides whether they last. A reduction is repeated as
a factor, and an increase as a lower bound.

Two designs were rejected on paper. The ratio of the saved rate to a replay of the old schedule needs no record, but is
1 once a cosine has reached `eta_min`, undefined at 0, and wrong after a code change. Repeating increases as factors
makes `max(rate, minimum)` multiply the undecayed rate.

A state of 0.3.0 has no such list, and only that ratio could replace it. Its reductions remain a known issue.

**Test.** tests/replica/trainer/test_longer_horizon.py.

**Cost.** Each scheduled step reads the rates twice. A state has up to 64 changes for each rate, and merges further
ones. An assigned constant is repeated as the factor that it had under the old horizon.
