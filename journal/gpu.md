# The CUDA path

**It has not run on a GPU.** None was available, so there are no GPU figures.

`pytest tests/training/test_cuda.py` is the check to run on one. Its 39 tests are skipped without CUDA. They cover:

- 1 x 1 training with a failover before every window, against plain PyTorch on the GPU.
- Bit-identical weights after a restore, with dropout and a scheduler, for a CNN, an LSTM and a `gather` model.
- A state that is restored alternately on the CPU and the GPU, for six optimizers.
- float16 and bfloat16 activations.
- The X-ray example through `gpsl simulate --device cuda`, with 3 replicas and a leader kill, against an
  undisturbed run.
- `gpsl coordinator --device cuda` with CPU clients.

A copy of the file with `cpu` in place of `cuda` checked the tests themselves: 38 passed. The X-ray test was
shortened to 16 steps on 32 x 32 images, and missed its AUROC threshold of 0.9 with 0.81. Its two runs, with
dropout and cosine decay, wrote byte-identical weights across the leader change.

## Predictions from reading the code

- `select_device` sets only `cudnn.deterministic`. CUDA kernels outside cuDNN that add atomically, such as the
  gradient of `gather`, would then break P6. The `gather` tests should fail unless it also calls
  `torch.use_deterministic_algorithms(True, warn_only=True)`. The cost of that call is unmeasured.
- cuDNN uses TF32 for convolutions by default, so GPU and CPU results differ by more than summation order. The
  comparisons turn it off.
