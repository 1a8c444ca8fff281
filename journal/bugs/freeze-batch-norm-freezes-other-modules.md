# `freeze_batch_norm` froze a module that is no BatchNorm

Case `freeze_batch_norm_freezes_abnormality_head`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** The `running_mean` of an `AbnormalityHead` stayed 0.

**Cause.** Any class name that contained "norm" counted.

**Fix.** The name must be that of a batch or instance normalization. Another name with the word `Norm` counts if the layer has a `running_var`, and has its own parameters or calls such an operator.

**Test.** tests/model/test_batch_norm.py.

**Cost.** Not measured.
