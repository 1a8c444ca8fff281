# A continuation after an upgrade discarded unchanged windows

Case `upgrade_continue_discards_samples`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md), which caused it.

**Symptom.** `gpsl run continue --epochs 2` dropped the samples of the windows in flight, although the Task had no scheduler.

**Cause.** An inherited seal has no gradient checksum, so every continuation counted as a change.

**Fix.** It counts only if it changes the window's length, the learning-rate factor, or `total_steps` for a Task that defines `build_scheduler`.
A Task without one that derives its loss or its rate from `training_settings.epochs` or `max_steps` is not detected, like a changed label:
such a window gives a second sum of the same rows.

**Test.** tests/replica/coordinator/test_inherited_seals.py. **Cost.** A field in `ContinueRun`.

**Superseded.** That rule still allowed a second sum. [A refusal has replaced it](upgrade-gives-second-sum.md), and its tests.
