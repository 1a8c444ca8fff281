# An upgrade during 0.2.0's restart reset only the client half

Case `upgrade_interrupts_restart`, also named `upgrade_skips_pending_restart`, found by an independent, model-run reading of the trainer, and reproduced on
real processes.

**Symptom.** Initial client-side weights trained on with the trial's server half.

**Cause.** After a failed trial, 0.2.0 reset the client-side weights at once, and the rest a few windows later.

**Fix.** The trainer keeps the initial state, and completes the reset before the first window without a delay, as 0.2.0 did.
A first fix reset both halves at the restore, so the failed trial's windows in flight trained the new model.

**Test.** tests/training/test_late_changes.py and tests/compatibility/test_pending_restart.py.

**Cost.** None.
