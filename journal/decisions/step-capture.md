# Capturing the server-side step

## Problem

The reference epoch in 180 s needs a step of about 0.4 ms with a plain `torch.optim.Adam(parameters, 1e-3)`. The step
took 0.6 to 1.0 ms with `fused=True`, and 0.3 to 0.5 ms more without. Its dense products need 0.16 ms on Zen 5. Tracing had
been rejected because it freezes a Task's Python behaviour (`reference-epoch.md`), so the question was how to know, cheaply
and at every step, that the Python code would do the same again.

Times are thread CPU time on a shared Zen 5, with the variants taking turns. The machine's load changed them by a factor
of up to 1.7, so compare only within a table.

## Options

The forward and backward pass of the synthetic model, in microseconds (`experiments/step_capture/rivals.py`):

| Option | Median | Least | Verdict |
| --- | --- | --- | --- |
| Eager | 461 | 435 | |
| `torch.compile` with `aot_eager` | 689 | 626 | Slower than eager |
| An FX graph of the operators | 425 | 398 | No guard |
| That graph in TorchScript | 361 | 345 | No guard, and deprecated |
| The same behind Dynamo's guards | 407 | 379 | The guards and wrappers take half of the gain. Capture stalls the trainer for 0.5 s, also after each failover. |
| **A tape on fixed buffers, behind our own guard** | 344 | 316 | Capture takes 30 to 50 ms |

Inductor was not tried again: it needs a compiler at run time, and its kernels round differently from eager ones, so the
weights would depend on when compilation finished. CUDA graphs were not built: there was no GPU to verify them on.

## Why a replay is safe

**The guard** (`state_guard.py`) does not interpret bytecode. Code reaches a value only through the names in its code
objects, so the guard follows those names from the model and `compute_loss`. Anything but constants, containers, tensors,
PyTorch's operators and Python code that passes the same search ends the attempt. If one eager pass leaves all the values found
unchanged, the pass is a function of them. Comparing them by identity takes 20 µs a step for 281 values. A counter, a
generator or a clock means eager execution for good. A change from outside, such as a scheduler that sets a dropout rate, means a
few eager steps and a new capture.

**The tape** (`operator_tape.py`) accepts a list of operators, not all but a few. Under a dispatch mode, PyTorch chooses other
gradient formulas for operators such as `prod`, whose eager formula depends on whether the data has zeros. One comparison could not
find that. For the same reason the recorded pass is a dry run, which is undone.

Three mistakes:

- The first version compared the replay on the batch that it had recorded. A test that deletes the tape's first call passed the
  comparison, because the buffers still held the right values. The recording now uses other values and another seed.
- The first design checked the guard only at the start of the next step. A list that `forward` fills and an optimizer
  hook clears looks unchanged there.
- `torch.tensor([...])` was recorded as a constant, but it reads the values of tensors in its list without dispatching an operator. A
  flag that a buffer switches late in a run was frozen. It now ends the attempt, as does `tensor_split`, which reads its indices likewise.

The guard is conservative. Activation checkpointing, custom autograd functions, `torch.autocast` in `forward`, recurrent layers,
indexing with tensors and any assignment to an attribute run eagerly. It is no sandbox: it trusts `torch.nn`, and does not see a function
that is replaced inside PyTorch's modules during a run.

## Each change alone

| Change | Before | After |
| --- | --- | --- |
| The fused kernel for a default Adam, optimizer only | 205 | 33; 75 through `step()` with `fused=True` |
| Softmax and its gradient on transposed logits | 86 | 32 |

PyTorch's softmax is scalar for rows shorter than a vector. **Wrong guess: that transposing must change the rounding**, which
would have required patching the eager operator too. It is bit-identical if the classes are fewer than a vector's lanes and the rows
fill whole vectors. With 100 rows, at most 3 of about 1,000 values differed, and often none, so a comparison could pass by
luck. The rewrite therefore has those conditions and does not rely on the comparison.

Whole steps of other models, with default Adam, on a busy machine:

| Model | Eager | With the fused kernel | Replayed too | The same with MKL |
| --- | --- | --- | --- | --- |
| The synthetic one | 1,618 | 1,144 | 745 | 1,137 |
| MLP with BatchNorm, GELU and dropout, B = 64 | 1,617 | 1,101 | 782 | 870 |
| A convolution with BatchNorm and pooling, B = 32 | 3,789 | 3,349 | 3,014 | 3,080 |
| A transformer layer of width 32, B = 32 | 3,383 | 2,518 | 1,738 | 2,237 |

So the replay does not replace the native product, which stays, and so does the direct call of the optimizer's kernel. The
trainer's direct call of the autograd engine is deleted; a step that stays eager loses about 20 µs by that.

## Result

| The synthetic step, median (least) | Before | After |
| --- | --- | --- |
| Default Adam | 1,087 (842) | 613 (473) |
| SGD with momentum | 868 (720) | 587 (422) |
| Default Adam, without the input gradient | | 575 (414) |

The least seen was 360 µs: 200 in products, 25 in softmax, 45 in other kernels, 38 in the optimizer, 20 in the guard, 5 in the
scheduler and 3 in seeding. **So 0.4 ms is reached only on a quiet Zen 5 core.**

On a dedicated Zen 3, 263f9ca against 6369cbf, alternating, both with default Adam:

| | 263f9ca | 6369cbf |
| --- | --- | --- |
| `benchmarks/trainer_step.py`, ms | 1.50, 1.60, 1.50 | 0.88, 0.74, 1.41 |
| `lan.toml`, 16,000 steps, steps/s | 459, 486, 516 | 738, 764, 746 |

The 1.41 is unexplained; the run just before it was as fast as the others.

A window of 256 steps adds about 5.5 ms: 3.5 for the client-side update and the state, 0.9 to save the server half, and 1 to
split the rows and labels. Rows are no longer copied and joined for the whole window. Contention for the GIL with the I/O threads
was not measured.

## Python bindings for the tape

Each of the tape's 26 calls went through the generic binding, which converts its arguments for a boxed call: 3.1 µs for a tiny `mm`, against 1.8
through `torch.mm`. Seven common operators now use their Python bindings, and the backward pass's first `ones_like` is a `fill_`.

| The synthetic step | Before | After |
| --- | --- | --- |
| Two copies of each, taking turns in one process on a busy machine, µs | 691, 687 | 627, 631 |
| `benchmarks/trainer_step.py` alternating with ddcf53f, ms | 0.57, 0.50, 0.44, 0.50, 0.43 | 0.54, 0.42, 0.46, 0.63, 0.42 |

So the gain is 9%, and smaller than the noise between processes. Running the constant operators only once would save no more than the `fill_`, and
`native_batch_norm` changes arguments that its schema calls constant, so it was dropped.

Before this change, a reference epoch with tuned settings on 8 cores had a median step of 0.38 ms and a mean of 0.47: 0.43 to 0.60 ms while the client
layers trained, and 0.27 to 0.34 ms afterwards. **A mean of 0.4 ms is not shown.** Half of a step is matrix products, so the native one stays.

## The public optimizer step

Calling the fused kernels directly was limited to PyTorch 2.13, because they are private, and the deployment guide installs 2.14.
So deployments got the default kernel. The trainer now sets `fused=True` for the duration of one `step()`. Setting it once in the
constructor is not safe: the kernels ignore strides, refuse sparse gradients, and SGD's fails if only some momentum buffers exist.

**Wrong guess: that the public step costs 0.04 ms more.** That holds in a loop of its own. Between two passes, with cold caches, it took
130 us for a kernel of 21 us, a fifth of the synthetic step. The functional `torch.optim.adam.adam` keeps most of that Python code. So
while the pass is replayed, a `TorchFunctionMode` records the kernel calls of one public step, and later steps repeat them with the
present options. No private function is named, and the bits are those of `step()`.

| `benchmarks/trainer_step.py`, ms per step | 0.2.0 | Replayed public step |
| --- | --- | --- |
| PyTorch 2.13 | 0.46, 0.46, 0.62, 0.62, 0.68 | 0.42, 0.46, 0.49, 0.50, 0.68 |
| PyTorch 2.14 | 0.72, 0.73, 0.79, 0.80, 0.81 | 0.46, 0.46, 0.49, 0.50, 0.57 |

Each value is the third fastest of 40 windows, with the four variants running at once on a fully loaded machine. Of what remains, the
matrix products take about 240 us, the tape's other 17 calls 80, `StateGuard` 28 and the scheduler 11. A window of one step went from
3.3 to 3.8 ms in the median of those runs, because more of the Task's state is searched and saved.
