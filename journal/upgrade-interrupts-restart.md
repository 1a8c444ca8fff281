# An upgrade during 0.2.0's restart reset only the client half

Case `upgrade_interrupts_restart`, found by an independent, model-run reading of the trainer, and reproduced in one
process on a state in that format.

**Symptom.** Initial client-side weights trained on with the trial's server half.

**Cause.** After a failed trial, 0.2.0 reset the client-side weights at once, and the rest a few windows later.

**Fix.** A restore of such a state completes the reset.

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
