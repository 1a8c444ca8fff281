# `freeze_batch_norm` froze nothing in a TorchScript module

Case `freeze_batch_norm_skips_torchscript`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A scripted server half kept normalizing with batch statistics, and overwrote its running ones.

**Cause.** Layers were recognized by their Python class. A scripted layer has only an `original_name`. Scripting a frozen model also dropped the layers' `train` method.

**Fix.** A layer counts if it has a `running_mean`, and PyTorch's class or [the name of such a layer](freeze-batch-norm-freezes-other-modules.md). That includes custom layers. A frozen layer has a flag, which `torch.jit.script` copies, and by which gpsl freezes the copy.
A graph that was traced or exported in training mode has that mode as a constant, so the call raises.

**Test.** tests/model/test_batch_norm.py.

**Cost.** Not measured. A state has one more flag for each frozen layer.
