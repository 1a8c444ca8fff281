# The trainer's step outside its matrix products

`step-capture.md` has since replaced the call of the autograd engine, and extended that of the optimizer's kernel.

## Problem

Each 0.1 ms of the trainer's step costs the reference epoch 11 s (`reference-epoch.md`). In a profile of the real run,
the matrix products were 20% of the step. The Python interpreter was 27%, PyTorch's dispatch and other kernels 43%,
and libc 8%. The arithmetic needs 0.16 ms on Zen 5 and the step took 0.8 to 1.0 ms, so most of it was overhead.

## Method

The machine's speed changes within seconds, which hid gains of 5% in earlier comparisons. Here each variant ran in its
own process on one core, and the processes took turns of 32 steps in random order. Two copies of one variant then
differ by up to 3%, presumably by their memory layout. Some variants were also switched from window to window inside
one real run, which resolves about 2%. Every variant below produced the same state and gradients.

One step, in microseconds, on a busy Zen 5:

| Preparation | Forward | Loss | Backward | Optimizer | Scheduler | Other |
| --- | --- | --- | --- | --- | --- | --- |
| 37 | 164 | 77 | 362 | 180 | 19 | 34 |

Adam's kernel takes about 20 of the optimizer's 180. The rest is its wrappers, the profiler annotation, argument
checks, and six step counters whose increment is converted to a tensor each time.

## Chosen: direct calls

`training/direct_calls.py` calls the autograd engine and the fused Adam kernel itself. The Task's forward pass, loss
and scheduler stay ordinary Python. Nothing is cached between steps, so a hook, a subclass, a replaced `step` or a
cleared state takes effect at once, through the public method.

| Alone | Step, relative |
| --- | --- |
| Fused Adam or AdamW, without `Optimizer.step` | 0.85 |
| The engine, without `Tensor.backward` | 0.97; 0.93 on top of the other |
| Both | 0.79 |

On Zen 3, alternating, `lan.toml` with wide-area delays went from 814, 820, 746 to 872, 891, 858 steps/s over 15,000
steps, and the trainer alone from 1.06, 1.03, 1.01 to 0.88, 0.92, 0.94 ms.

Wrong guess: the direct kernel call had been rejected at 50 µs, and it saves 120. Code that runs once a step is
fetched from beyond the L2 cache each time, so it costs far more than in a loop of its own.

The cost is two private entry points of PyTorch, which the tests compare with the public methods bit for bit, and
which only that PyTorch version uses. Other optimizers gain only the second row, and a GPU gains nothing.

## Not kept

| Attempt | Result |
| --- | --- |
| Free lists for small tensors, behind `c10::alloc_cpu` (commit 9dac6eb) | 2 to 4% in turns, and 6 to 9% inside a real run. On a dedicated Zen 3: 924, 1,081, 1,117, 1,001 steps/s against 955, 1,042, 1,075, 1,066 without. That is within the noise, and it interposes private C++ symbols. |
| tcmalloc | 4 to 10%, but it must be installed and preloaded |
| mimalloc, or `PYTHONMALLOC=malloc` | 2 to 8% slower |
| PyTorch's and Python's code on huge pages | 0 to 3%. The host's pages are probably small. |
| Writing each step's gradients over its activations, instead of `torch.cat` | None |
| A reused input tensor instead of a copy of the window, and sending the gradients without a copy | 0.97 and 1.03 in two real runs |
| Pinning the trainer's thread to its core | 1.02 in two real runs |
| Caching the optimizer's tensor lists, without any check | 3%, and it would miss changes to the optimizer |
| No garbage collection, no autograd multithreading, or no oneDNN checks | Within the noise |
| A softmax kernel for fewer than 16 classes | Not built. It could save 8%, but needs private C++ symbols too. |
| A second thread | Not built. A cache line's round trip between two virtual cores mostly takes 550 ns. |

## Why the step is slower inside the system

It is the machine and not the trainer's process. A separate process that repeated the step on an otherwise unused core
took 0.60 ms before a run and 0.73 to 0.99 ms during it, while the real trainer took 0.92 ms. A loop that uses only
registers slowed by 15% at the same time, which points to the host's sibling threads. Ten processes that stream memory
slow the step by 25%, and ten that only spin do not. The trainer has one page fault and few context switches in a
window, and subnormal numbers are flushed to zero.

The work for each window takes 8.5 ms alone, or 6% of the trainer's time: 4 ms to copy and split the rows, 2 ms to
join the gradients and save the state, and 2.3 ms for the client-side update, mostly in its scheduler.

## The other workloads afterwards

c82dd08 against 0e9ffa1, alternating on a dedicated 32-core machine, to check that the gain costs nothing elsewhere:

| | c82dd08 | 0e9ffa1 |
| --- | --- | --- |
| `failover.toml`, steps/s | 621 (with host contention), 728, 744 | 839, 844, 929 |
| Its longest commit gap | 1.37, 1.03, 0.99 s | 0.95, 0.95, 0.89 s |
| `wide.toml` in bfloat16 | 42.9, 43.6, 43.7 s | 43.0, 43.1, 41.9 s |
| 1 x 1, 600 steps, steps/s | 27.1, 27.6, 29.4 | 28.1, 26.2, 28.6 |
