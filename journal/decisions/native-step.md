# A replayed step in one native call

## Problem

The trainer took 0.77 ms for a step of the reference, whose matrix products need 0.16 ms at the core's peak rate. That time adds to every round.
In the timing model (18 seeds, the trial's schedule), the mean epoch is:

| Step, ms | 1.0 | 0.77 | 0.5 | 0.35 | 0.25 | 0.16 | 0.01 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Epoch, s | 191 | 170 | 145 | 129 | 118 | 109 | 99 |

So 1.3 times the speed needs about 0.37 ms, and no trainer can give more than 1.7 times. The rest is stalls.

Two thirds of a step were the tape's 26 calls. Nine are products. The other 17 took 2 to 12 µs each, mostly on their way to the kernel.

## The constraint

Which steps are replayed depends on failovers, so a replay must have the bits of an eager step ([step capture](step-capture.md)).
Making a native step the definition of the arithmetic was rejected: a change of the Task's state between two steps forces some eager ones.
So each native kernel adds in PyTorch's order. The weights are then also those of release 0.4.0, and accuracy needs no new study.

| Operator | What gives PyTorch's bits |
| --- | --- |
| Products | The eager step already calls our `sgemm_`. The bias, the ReLU and its gradient are applied before the result is stored. |
| Sum of rows | PyTorch's cascade: 16 terms for each level, and four interleaved sums in the columns beyond a multiple of 32 |
| Softmax of narrow rows | SLEEF's `exp` and `log`, which PyTorch exports |
| NLL loss | Another cascade, which skips its carry at an ignored label |
| Adam, AdamW | Which multiplication PyTorch's compiler fused. Its scalar loop for the last values fuses another one than its vector loop. |

The capture compares the whole pass with an eager one. Adam is compared once on random values of 34 sizes, because one step's few last values
could agree by chance. Any other operator stays a PyTorch call between two native ones, so a model gains in proportion to its linear layers.

## Each change alone

Microseconds of thread time for a step, with the variants taking turns in one process on a loaded Zen 5. All four ended with the same weights.
These figures are indicative: an idle core is about 1.7 times as fast.

| | Median | Least |
| --- | --- | --- |
| PyTorch's calls, with the new product kernel | 748 | 635 |
| Instructions for the pass | 582 | 500 |
| And for Adam | 540 | 443 |
| And bursts | 457 | 388 |

**Bursts.** After the first two changes, 43% of a step in the running system was Python: the guard, the optimizer's operands, the rates' bookkeeping
and the trainer's loop. The products evict that code from the L2 cache. The only code of the Task between two replayed steps is the scheduler.
If a second guard shows that it changes nothing that the pass reads, the checks run once in 5 ms. Running all of a burst in C would need the
scheduler's steps ahead of the arithmetic and a tape without PyTorch calls. It could save a further tenth, and was not built.

**The sparse product.** Its panel of 64 KiB exceeded the L1 cache of 48 KiB. Eight loads with their multiplications take 1.55 ns from 32 KiB, and 3.1 ns from
64 KiB. A group of rows now takes its terms from one half of the panel and then from the other, which keeps their order.
Skipping zeros now pays up to 55% of nonzeros instead of 40%. The trained reference has 38 to 41%, so it had gained almost nothing.

| The nine products, median µs | AVX-512 | AVX2 |
| --- | --- | --- |
| Before | 187 | 488 |
| No copy of an aligned panel, and a shorter search for nonzeros | 180 | 463 |
| Half panels, and a transposition in whole vectors | 152 | 458 |

The AVX2 column was measured under more load. Its panel already fitted.

## What failed

- **Wrong guess: that the panel's size did not matter.** A first test of halves and quarters showed no gain. Its left factors came from the L3 cache,
  which hid the difference. Timing the bare loads found it.
- Groups of 16 rows and quarter panels each gained two thirds as much.
- One pass over the nonzeros of two rows was faster only while the sibling thread was idle.
- Threads were not tried again ([matrix products](matrix-products.md)).

## What remains

The products are about 60% of a step. The six small ones are dense and within a factor of two of the peak rate.
Processors other than AMD's keep MKL, and get only the bursts. The instructions were tested with PyTorch 2.13.
If the comparison fails with another build, the tape is replayed without them.

On real processes, 5,860 steps gave the weights of release 0.4.0, both undisturbed and with four leader kills.
