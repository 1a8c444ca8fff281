# Eight wrong assumptions about libraries and the GPU

Found by a model-run review of the dependencies' sources, without a GPU. The faults of a device were emulated, and so were the fixes' tests.

| Symptom | Cause | Fix |
| --- | --- | --- |
| msgspec 0.20, which was allowed, aborted every client. | It fails on a `__post_init__` that assigns a field. | The lower bound is 0.21. CI now trains with all lower bounds. |
| After one device error, a client rejoined for ever and never trained. | A CUDA error is sticky, and only the trainer tested its device. | A client tests it after each failure, and restarts. |
| One device error left the final model without metrics. | Every exception became the evaluation's result. | The trainer is replaced, and only a repetition is recorded. |
| A client on a GPU could refuse a pretrained ResNet. | cuDNN rounds to TF32 for some batch sizes only. That changed the outputs by 0.08% and the first layer's gradient by 5.9%, against a tolerance of 3%. | 15% on a GPU, and rounding is estimated at TF32's scale. |
| An attention pooling needed a C compiler. | PyTorch sends some `bmm` calls to Triton. | `torch.backends.python_native` turns that off. The environment variable only acts before torch is imported. |
| The manual named one of five common operators without a deterministic kernel. | | It lists them, with substitutes. |
| `gpsl plan --device cuda` omitted nearly all of the clinics' computation. | It timed both halves on that device. | The clinics are timed on `--client-device`, by default the CPU. |
| `NoNewPrivileges` can keep CUDA from creating its device files. | `nvidia-modprobe` is setuid. | The units run it first, with privileges. Only read, not run. |

**Wrong guess.** A larger perturbation alone did not accept the ResNet, because the emulated device's parameters are never perturbed.

**Not fixed.** When a GPU is short of memory, cuDNN silently takes another kernel. The conditions of P6 now say so.

**Tests.** tests/deployment/test_device_errors.py, tests/model/test_native_overrides.py and `make test-lowest-versions`.
