# Random validation metrics depended on timing

Case `unseeded_validation`, found by an independent, model-run reading of the trainer, and reproduced in one process.

**Symptom.** One state gave different losses, and a random loss counted as an auxiliary one.

**Cause.** The evaluator drew from the generators as training had left them.

**Fix.** It seeds them for each batch, loss and metric.

**Test.** tests/training/test_late_changes.py.

**Cost.** None.
