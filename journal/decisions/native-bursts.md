# Many steps in one native call, on two threads

## The problem

In the reference epoch, the trainer and the stalls [took turns](where-the-time-goes.md) for 84 to 96% of the time. The aim was to overlap them, for an epoch 1.3 times as fast as 0.6.0's.

**They cannot overlap, because they fall in different parts of the run.** In a trace of seed 8102, the first 100 windows took 61 s and gave the trainer 22 s of work.
In the last 30 s it never waited. A stalled client stops every window in flight, so at that moment there is no step whose rows are complete.

The timing model, as the mean of seeds 1 to 24, with 0.03 s for each window and 0.1 s of overhead in each phase:

| The trainer's step | 0.5 ms | 0.4 | 0.3 | 0.2 | Free |
| --- | --- | --- | --- | --- | --- |
| The trial's plan | 147 s | 138 | 129 | 118 | 101 |
| The same 16 rounds, with the steps spread evenly over them | 149 | 139 | 131 | 119 | 105 |
| The trial's plan, with no overhead in a phase | 145 | | 124 | | 87 |

- Wrong guess: that even rounds would hide the trainer behind the stalls. The end of a long stall releases all windows at once, and the next long stall blocks them before their training has ended.
- Faster clients, gateways and commits are worth 2 to 3% at these steps.
- So only the step is left, at 10 s for each 0.1 ms. It took 0.45 to 0.6 ms, of which the [native program](native-step.md) was 53 to 60%.

## The design

**A burst is one native call** if the replayed pass is one program and the optimizer is Adam or AdamW. The scheduler runs through the burst first, and leaves each step's options.
The call copies each step's rows, runs the program, copies the gradients and steps the optimizer. Any other model, SGD, clipping, and rows that need a conversion keep the loop in Python, and exact steps use neither.

**Helper threads take tiles** of 128 or more rows through the whole pass. Which bursts are tiled depends on the clock, so a tiled step has the bits of an eager one:

| Sum over the batch | A tile stores | The calling thread |
| --- | --- | --- |
| A weight gradient | The sum of each block of 128 rows, which is the product's own block | Adds them in order |
| A bias gradient | The first level of PyTorch's cascade | Runs the ordinary kernel on those sums |
| The loss | A copy of its input | Runs the ordinary kernel |

So B = 256 has at most two tiles. A helper spins between steps, and costs a core while the trainer works. Each burst runs in the mode that was faster, and the other is measured again later.

## Each change by itself

Median µs for a step at B = 256, with the variants taking turns in one process, on a loaded Zen 4 virtual machine. Rows with a common figure come from one series.

| Change | Before | After |
| --- | --- | --- |
| A burst lasts 20 ms instead of 5 | 476 | 424 |
| One native call for a burst, with Adam's loop on 512-bit vectors | 424 | 361 |
| Tiles with ordinary stores, in the loop in Python, as in the [unreleased work](unreleased-speed-work.md) | 431 | 421 |
| The native call alone: tiles with ordinary stores | 305 | 353 |
| The native call alone: tiles with non-temporal stores | 312 | **224** |

One `madvise` for a burst replaces the page faults in the window's gradients, which were 6% of the trainer's time. Its gain was not measured by itself.

**Why tiles first lost.** The virtual cores move between dies: a round trip between two of them takes 55 ns in a quarter of the cases, and else 300.
Reading another die's lines is cheap. Writing a line that another die has read is not, so Adam's step took 110 µs instead of 12. Microseconds to send 90 kB to another core and back:

| Stores | The same die | Another die |
| --- | --- | --- |
| Ordinary, or `rep movsb` | 30 to 36 | 99 to 155 |
| Ordinary, and the reader flushes its lines | 29 to 36 | 40 to 45 |
| **Non-temporal** | 25 to 36 | **23 to 29** |

Helpers therefore read a streamed copy of the weights, and stream their sums back.

| What failed | Result |
| --- | --- |
| Dividing each product among 2, 4 or 8 threads | The step went from 494 to 451, 549 and 671 µs, because the activations cross between cores. |
| Prefetching the shared lines for writing | 353 → 346 µs |
| The first version on Zen 3 | No burst was native. With AVX2, PyTorch sums 14 columns as vectors, which had no instruction. The log-softmax now follows that order for up to 32 columns. |

## Where the time goes, before and after

e5df9183 → 6fd8047a, in turn on 32 idle Zen 3 cores, by the [same method](where-the-time-goes.md#method), on seeds that tuned nothing. Every finished run passed its audit, with a staleness of 23,432 steps.
With seed 22002, 0.6.0 [abandoned its trial](../bugs/trial-abandons-the-reference.md) and was stopped when it estimated 8 hours, so that column has only the later commit.

| | Seed 22001 | 22002 | 22003 |
| --- | --- | --- | --- |
| **Training**, after 11 to 15 s of start-up | **151.7 → 135.4 s** | **122.8 s** | **131.4 → 119.1 s** |
| Speed | 1.12 | | 1.10 |
| Limit: round trips and stalls, modelled. It exceeds the trainer's. | 97.2 s | 93.6 s | 88.5 s |
| Time over the limit | 1.6 → 1.4 | 1.3 | 1.5 → 1.3 |
| Forward phase of the median window: half of the clients, 90%, the last | 0.16, 0.22, 1.49 → 0.17, 0.23, 1.52 s | 0.19, 0.26, 1.64 s | 0.16, 0.23, 1.18 → 0.20, 0.29, 1.20 s |
| Backward phase, likewise | 0.10, 0.13, 1.45 → 0.09, 0.13, 1.36 s | 0.09, 0.13, 1.52 s | 0.09, 0.12, 1.73 → 0.09, 0.12, 1.47 s |
| The longest phase | 28.4 → 28.4 s | 19.7 s | 20.5 → 20.0 s |
| One forward request: median, slowest 1% | 0.16, 0.52 → 0.17, 0.64 s | 0.18, 0.63 s | 0.16, 0.49 → 0.19, 0.63 s |
| The leader's time: the trainer computes | **75.8 → 51.9 s** | 42.1 s | **62.7 → 43.5 s** |
| It waits for the first 90% of the replies | 4.9 → 8.7 s | 8.0 s | 5.1 → 6.7 s |
| It waits for a seal or a key | 0.5 → 1.3 s | 4.2 s | 0.4 → 0.7 s |
| It waits for the last 10% | 70.4 → 73.4 s | 67.4 s | 61.1 → 66.8 s |
| Commits, and nothing in flight | 0.1 → 0.1 s | 1.1 s | 2.0 → 1.3 s |
| Disk: all syncs of the busiest process | 0.7 → 0.7 s | 0.6 s | 0.5 → 0.6 s |
| Cores in use: clients; gateways; trainers | 4.7; 0.8; 0.5 → 5.2; 0.8; 0.6 | 5.0; 0.8; 0.6 | 4.9; 0.7; 0.5 → 5.5; 0.8; 0.6 |
| CPU seconds, with the audit | 1,247 → 1,215 | 1,102 | 1,103 → 1,149 |
| Share of the tails whose last client was in an injected stall | 100% | 100% | 100% |

**The aim of 1.3 is missed.** The trainer is 1.45 times as fast, and a third of the time that it saves turns into waiting.
What stands in the way is the wait for stalled clients, which is now 54 to 56% of the epoch. With a free trainer, a seed takes at least its limit above.

Tiles were not measured by themselves in a whole epoch, nor on Zen 3. On Intel processors, which do not use the native library, only the longer bursts apply.
The next gain needs fewer rounds, which is another trial with other limits, or four tiles at B = 256, which needs another order of summation than that of stored sealed windows.
