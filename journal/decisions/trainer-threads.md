# The trainer's threads

## Problem

`trainer_threads` was 1 by default, on any machine. The suite's ResNets took 3.4 hours for 117,188 steps, 3 of them in the server-side step.
Two hours allow 61 ms a step.

The step has about 3 GFLOP, or 16 ms at one core's peak. It also moves about 0.6 GB: AdamW makes 7 passes over 42 MB, and oneDNN reorders
each weight for each of three kernels. In a profile of 140 ms, the convolutions' backward pass took 76 ms, their forward pass 37, and AdamW 19.
So one core cannot get far below 50 ms.

## Options

All times are from a virtual Zen 5 with 32 cores, which other work shared. One thread took 84 to 157 ms.

| Option | Result |
| --- | --- |
| `channels_last` for the input; for the weights too | 146 → 142 and 85 → 128 ms; 189 and 237 ms |
| PyTorch's convolution instead of oneDNN's | 400 ms |
| im2col and the native matrix product, which needs no reordering | 0.6 to 1.3 times oneDNN's time, by layer. Too little for a second implementation. |
| Weight gradients and the optimizer as tasks on a pool, with one thread's bits | Not built: half of the step stays serial. |
| A thread count from the first leader's cores | Not built: on unequal replicas, an election would decide the weights. |
| A thread count from the model's sizes, committed with the pipeline settings | **Chosen.** |

The operation count is an estimate from the parameters, the cut and the batch size, so it runs none of the Task's code. The reference stays on one
thread up to B = 14,000. The limit for 4 threads is reasoned, not measured: 13 ms of arithmetic.

## Waiting between kernels

**Wrong guess: that the count is all that matters.** Median ms a step for the two ResNets, by GNU OpenMP's `GOMP_SPINCOUNT`:

| Spin count | 4 threads, enough idle cores | 8 threads | 16 threads | 8 threads on busy cores |
| --- | --- | --- | --- | --- |
| 0 | 94 to 180 | 126 to 224 | | 150 to 295 |
| 1,000 | 67 to 181 | 100 to 260 | | 322 |
| 3,000 | 55 to 67 | 46 to 71 | 162 to 310 | 273 to 430 |
| **10,000** | 46 to 62 | 32 to 49, once 123 | 32 to 229 | 383 to 409 |
| 30,000 | 52 to 65 | 35 to 46 | 27 to 36 | |
| 300,000, the default | | | | 3,800 to 6,600 |

The second wrong guess was that sleeping is a safe default. On this machine it gains nothing, presumably because waking a halted virtual core is slow.
With a fixed 10,000, a real run on 8 busy cores committed no window in over two minutes. No result depends on the waiting, so it may follow a clock:
`trainer/cpu/wait_policy.py` measures both and uses the faster. On busy cores that gives 110 to 350 ms instead of 400 to 900.

That was not enough. Beside a run of 10,000 clients, one thread took 98 to 140 ms, and 8 took:

| On a saturated machine | ms a step |
| --- | --- |
| Spinning | 1,982 |
| Sleeping | 443 to 757, once 2,068 |
| Sleeping, each thread pinned to cores of its own | 393 |
| Sleeping, the workers pinned to the main thread's core | 255 to 367 |
| Sleeping, all pinned to one core: **the third mode** | 150 to 180 |

**The cost:** on busy cores, 8 threads still take 1.2 to 2 times one thread's time. The client-side update and evaluations are never pinned.

**The ResNets first got 8 threads, which was a regression on 8 cores.** There, 836 steps of `workloads/resnet.toml` took 92 s on one thread, 83 s on 4, and about 130 s on 8,
whose evaluation had not ended after another 40 s. With one competing process, the plan measured 240 and 400 ms a step. On idle cores, 4 threads are as fast as 8
(36 and 40 ms against 49 and 38), so 8 threads now begin at four times their operation count.

## Repeatability

The gradient of `table[indices]`, as in a relative position bias, is summed with atomic additions on several threads. A test with such a layer
gave other weights after failovers until PyTorch's deterministic kernels were switched on. A new leader may evaluate before it restores
a state, so the request carries the count. A real run of the stem ResNet on 8 threads gave the same model file with and without a killed leader.

Rehearsals keep one thread: 8 processes gain 8 times, and 8 threads 3.5 times.
