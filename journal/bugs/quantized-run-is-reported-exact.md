# A run with quantized activations was reported as exact

Case `quantized_run_is_reported_exact`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** With `activation_dtype = "qint4"`, the export had `is_exact`, although its loss differed from the validated one.

**Cause.** The ledger and the audit considered only the schedule and the deferrals.

**Fix.** Both also require that the activations, and a trainable client half's gradients, travel as float32 or as the client half's own output type.

**Limit.** A checkpoint in a snapshot of 0.5.0 keeps its stored flag. The report derives it from the ledger.

**Test.** tests/end_to_end/test_exactness.py.

**Cost.** None.
