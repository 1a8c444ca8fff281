# The leader's checks were skipped if the plain loop failed

Case `failed_check_is_skipped`, found by an independent, model-run reading of the trainer, and reproduced in one
process.

**Symptom.** A Task whose second instance cannot be constructed trained unchecked.

**Cause.** The check assumed that the run's first step would fail too.

**Fix.** If that step succeeds, the Task is refused before it commits. If the plain loop fails in a later step, as in a
divergence, only the comparison is skipped, and validation is still checked.

**Test.** tests/training/test_late_changes.py.

**Cost.** A Task that allows only one instance in a process is refused.
