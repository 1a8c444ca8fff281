# A failover changed a random rate schedule

Case `scheduler_generator_unseeded`, found by an independent, model-run reading of the trainer, and reproduced in one
process.

**Symptom.** The weights differed after a failover.

**Cause.** The search for generators omitted the schedulers' closures.

**Fix.** It includes them.

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
