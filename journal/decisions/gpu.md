# The CUDA path

**It has not run on a GPU.** None could be had, on five more attempts either, so there are no GPU figures.

`pytest tests/training/test_device.py` is the check to run on one. Its tests are skipped without one. They cover:

- 1 x 1 training with a failover before every window, against plain PyTorch on the GPU.
- Bit-identical weights after a restore, with dropout and a scheduler, for a CNN, an LSTM and a `gather` model.
- A state that is restored alternately on the CPU and the GPU, for six optimizers.
- float16 and bfloat16 activations.
- The X-ray example through `gpsl simulate --device cuda`, with 3 replicas and a leader kill, against an
  undisturbed run.
- `gpsl coordinator --device cuda` with CPU clients.

## An emulated device

Running the tests with `cpu` in place of `cuda` cannot find a missing transfer. `tests/training/emulated_device.py`
registers a PyTorch device that computes on the CPU, but refuses to mix its tensors with CPU tensors or to expose them to
NumPy. PyTorch's entry point for backends loads it into every process, so the commands run with `--device emulated`.

36 of the 39 tests passed on it at once, the X-ray example across a leader kill included (234 s). The other three need
sparse tensors or the fused LSTM cell, which it lacks. So no placement error was found. Six planted ones were all caught:
labels, inputs, activation gradients and weight gradients left on the CPU, and results and validation outputs left on the
device. `make test-slow` runs 35 of the tests. This says nothing about CUDA's kernels, generators or memory.

## Checks on the CPU

A copy of the file with `cpu` in place of `cuda` checked the tests themselves, and says nothing about CUDA kernels.
It has 33 distinct cases, which pass on Python 3.12 and PyTorch 2.11 without the C extension.

The X-ray test ran its full 64 steps with the determinism settings below turned on. Both runs reached a mean AUROC
of 0.999 and wrote byte-identical weights, one of them across a leader change. A run without the settings wrote the
same bytes. An earlier attempt, shortened to 16 steps on 32 x 32 images, missed the threshold of 0.9 with 0.81.

## Deterministic kernels

P6 needs them. The choice follows the documentation of `torch.use_deterministic_algorithms` and the warnings in
PyTorch 2.11's CUDA library. Neither its effect nor its cost has been measured on a GPU.

| Option | According to PyTorch |
| --- | --- |
| `cudnn.deterministic` alone, the first version | Covers convolutions. The gradients of `gather`, `index_select` and others stay nondeterministic. |
| `use_deterministic_algorithms(True)`, chosen | Raises for operations without a deterministic kernel, such as the gradients of `AdaptiveAvgPool2d` and `grid_sample`. Such models are refused on a GPU. |
| The same with `warn_only=True`, the second version | Selects the deterministic kernels, and warns for those operations, so a failover changed their weights. |

The first guess was that `warn_only=True` selects every deterministic kernel that exists. It does not:
memory-efficient attention warns that it is deterministic only with `warn_only=False`, and flash and cuDNN attention
have similar warnings. The mode is set again after each model is built, because training scripts often begin with
`cudnn.benchmark = True`, which chooses kernels by their measured time.

The mode also fills every `torch.empty` tensor by default, an extra pass over each window's activations and each
restored state. `select_device` turns that off.

## Feeding the GPU

A ResNet step moves 103 MB each way. `CudaRowTransfers` stages the next step's rows in pinned memory and copies them on a second stream
while the current step computes, and collects the previous step's gradients from a third. Conversion and quantization run on the GPU, and
losses are read once a window. **Only mock streams have run this**, which checks the order of the copies and not their synchronization.
`benchmarks/device_step.py` times it against blocking transfers, with each setting.

`mixed_precision` is bfloat16 autocast around the server model and the loss; float16 would need a loss scaler in the replicated state.
`channels_last` converts only the inputs. Convolutions follow their input's format, so weights, optimizer state and exports keep theirs,
at the cost of converting the weights in each step. Both are off by default. On a busy Zen 5 core at B = 2, in ms a step: 222 by default,
150 with `mixed_precision`, 291 with `channels_last`, and 183 with both.

A client prefetched images only within a request, but its share of a window is often one chunk, so decoding and computing took turns. It
now starts decoding the next request when one begins (`read_ahead.py`). Requests of four 2,048 x 2,048 PNG files through `layer1`, alternating:
403, 343, 290, 295 ms each before, and 202, 213, 220, 207 after. Uploads already ran beside the next request's computation.

## Predictions to check on a GPU

- The `gather` tests pass, and fail without `use_deterministic_algorithms`.
- cuDNN uses TF32 for convolutions by default, so GPU and CPU results differ by more than summation order. The
  comparisons turn it off.
