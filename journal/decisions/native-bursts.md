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
