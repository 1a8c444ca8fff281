# The reference epoch: baseline, profile, and why it takes about 300 s

All runs are on a 32-core virtual machine (AMD EPYC, family 26) with shared hosts. Its speed varied by up to 2.7
times within minutes.

## Baseline

**Commit 344751c** is the baseline: the first that ran the whole epoch. Seed 1, 128 x 32, with other jobs filling
the machine during the first half.

| Time | Start-up | Audit | Accuracy (centralized) | Smallest 10% (centralized) | Peak memory |
| --- | --- | --- | --- | --- | --- |
| 494 s | 12 s | passed, 15 s | 91.07% (90.78%) | 83.53% (83.08%) | 9.0 GiB |

Mean cores: client hosts 2.7, gateways 0.48, trainers 0.32, coordinators 0.14, consensus 0.12. So the machine is
mostly idle. Each of the 44 commit gaps above 2.5 s ended within 0.53 s of the end of some client's stall.

## Since then

| Commit | Change | Seed 1 | Seed 2 | Seed 3 | Trainer CPU a step |
| --- | --- | --- | --- | --- | --- |
| 344751c | Baseline, on a loaded machine | 494 s | | | 1.37 ms |
| After 344751c | 256 x 16, and the stall trace starts at the first request | 405 s | | | 1.43 ms |
| e9ec119 | Paced windows, 24 hosts, a quiet machine | 375 s | 331 s | 291 s | 1.22, 1.32, 1.40 ms |
| e5fc7f4 | The native matrix product (`matrix-products.md`) | 340 s | 299 s | 245 s | 0.95, 0.88, 0.84 ms |
| 18b5911 | The same trainer, an hour later | 344 s | 314 s | 247 s | 0.94, 1.00, 0.88 ms |

These are single runs at different loads, so the differences cannot be credited to the changes. The accuracy recipe
that allows a staleness of 4,096 is in `staleness-recipe.md`.

**The median of 300 s is met in one series and missed by 5% in the other.** It depends on the machine's load, which
moves the trainer's step between 0.6 and 0.9 ms. On a dedicated Zen 3 machine, where the product gains almost nothing,
it is missed:

| Zen 3, alternating | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| d3a1315 | 401 s | 329 s | 282 s |
| 3269353, which has no AVX2 variant | 401 s | 329 s | 279 s |
| d3a1315, second series | 401 s | 329 s | 411 s * |
| dacbf35 | 400 s | 444 s * | 405 s * |

\* The virtual cores waited 300 to 890 s for their host, against under 50 s in the other runs.

Seed 1 on Zen 3 is 1.18 times the timing model at 1.1 ms, and 1.07 times the model at 1.4 ms; inside the system the
step takes 1.3 ms there.

Starting the trace at the first request makes a seed's trace equal in every run and in the timing model. It also
means that start-up meets no stalls; with stalls, it took the baseline's 12 s instead of 8.

## The limit

The timing model, on the same traces, has only round trips, stalls and the trainer:

| Trainer step | Seed 1 | Seed 2 | Seed 3 | Median |
| --- | --- | --- | --- | --- |
| 0.01 ms | 214 s | 188 s | 169 s | 188 s |
| 0.6 ms | 251 s | 244 s | 225 s | 244 s |
| 0.9 ms | 305 s | 297 s | 247 s | 297 s |
| 1.1 ms (measured alone) | 340 s | 313 s | 267 s | 313 s |
| 1.4 ms | 374 s | 331 s | 287 s | 331 s |

The runs at e9ec119 are within 1.10, 1.06 and 1.09 of the 1.1 ms row. So the transport, the log and the clients cost little,
and 300 s needs a step of 0.9 ms or less inside the running system. Seeds 1 and 2 are unlucky traces: over 21 seeds
the model's median at 1.3 ms is 280 s.

Wrong guess: the trainer would take 0.5 ms, and would hardly matter while it idles 60% of the time. It matters
because a long stall releases all windows at once, and the 5 s of training that follow are long enough to meet the
next stall.

A finer pipeline does not help. Over 15 seeds at 1.2 ms, the medians are 275 s at 256 x 16, 273 s at 128 x 32 and
271 s at 64 x 64. Every schedule that uses all gradients has a loop of 4,096 steps through every client, so the other
ideas (older weights for small clients, or as a fallback) exceed the staleness limit or break P6.

## Attempts on the trainer

One step takes 1.03 ms: forward 0.25, loss 0.07, backward 0.52, Adam 0.14, the rest 0.02. Matrix products are 45% of
the samples. They are 34 MFLOP, which the core could do in about 0.2 ms, but MKL uses a 60 GFLOP/s kernel on AMD.

| Attempt | Result | Kept |
| --- | --- | --- |
| oneDNN for float32 products (`torch.backends.mkldnn.matmul.fp32_precision`) | 128 x 128 products 130 → 78 µs, small ones slower. Step 1.03 → 1.02 ms in one test, 1.10 → 1.23 in another. | No |
| 2, 4, 8 threads | 1.10 → 0.99, 1.02, 1.12 ms on a quiet machine. On a busy one, 2 threads gave 2.96 against 2.35. | No |
| `torch.compile` of the model and loss | 28 s to compile; 1.32 and 1.43 ms against 1.45 and 1.36 | No |
| Calling the fused Adam kernel directly | Saves 50 µs, through a private operator, for one optimizer | No |
| Cross-entropy on transposed logits | Saves 55 µs, but tunes the benchmark's own Task | No |
| NumPy's OpenBLAS with AVX-512 | 52 µs for the large product, but PyTorch cannot call it without a native extension | Not built |

The small gains together would reach about 0.85 ms alone and 1.05 ms in the system, which the model puts at 310 s.
Tracing the step into a fixed graph would remove more, but silently freezes a Task's Python control flow and side
effects. That left an AVX-512 matrix product, which turned out to need no PyTorch extension: see
`matrix-products.md`.

Direct calls of Adam's kernel were later measured again and kept (`trainer-dispatch.md`).

## A timeline of the real run

Each window's phases were timestamped in the coordinator and the trainer. The timing model was then extended by the
measured delays and averaged over 40 seeds, because one seed's time jumps by 20 s when a request just meets or misses
a long stall. With a step of 0.8 ms and no delays, the mean is 230 s.

| Item | Measured | Cost in the model |
| --- | --- | --- |
| The trainer's step | 1.0 ms | 11 s for each 0.1 ms |
| Pacing of the forward requests after a stall | About 55 ms a window | 3.6 s at 60 ms |
| Forward requests, beyond the round trip | 50 to 110 ms | 2.1 s for 40 ms |
| Backward requests, beyond the round trip | 25 ms | 0.6 s |
| From a stalled client's gradient to the next forward request | 190 ms | 1.6 s for 40 ms |
| The boundary step, which the model omits | 0.6 to 12 s, by who is stalled | |
| Evaluations that interrupt a window | 1 to 2 s of the trainer's time | |

So the trainer came first. Pacing stays: real links need it, and the client hosts could not answer much faster.

The 190 ms were the coordinator's own. The end of a stall completes up to 16 windows, and it summed the gradients of
all of them, 9 ms each, before it read the first one's result. It now keeps three large windows at the trainer in each
phase. Means of three alternating runs of 30,000 steps:

| | Before | After |
| --- | --- | --- |
| Last gradient to the next forward request | 168, 210, 189 ms | 119, 97, 102 ms |
| Last activations to the first step | 60, 42, 63 ms | 30, 38, 35 ms |
| The whole run | 66.0, 68.4, 68.4 s | 68.6, 67.6, 67.6 s |

The whole run shows nothing; the model puts the gain at 3 s an epoch.

## With a trainer that is 30% faster

This is c82dd08 against direct calls (`trainer-dispatch.md`), skipped zeros (`matrix-products.md`) and the queue limit
above. Seed 2, which is the median, on 20 cores of Zen 5 beside other jobs, in this order:

| | New † | c82dd08 | New | c82dd08 | New |
| --- | --- | --- | --- | --- | --- |
| Epoch | 283 s | 339 s | 307 s | 329 s | 302 s |
| Trainer step | 0.66 ms | 1.35 ms | 0.92 ms | 1.19 ms | 0.82 ms |

† With the free lists that were then removed. All five runs gave the same weights.

On a dedicated Zen 3, alternating, with the trainer's CPU time for a step:

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| c82dd08 | 400 s, 1.23 ms | 331 s, 1.30 ms | 291 s, 1.35 ms |
| dd35850 | 428 s \*, 1.41 ms | 320 s, 1.04 ms | 250 s, 0.93 ms |

\* The virtual cores waited 899 s for their host, against under 25 s in the other runs.

The last series on Zen 5, at 51c15ab on 28 cores, took 336, 299 and 248 s, at 0.85 ms a step. That is no better than
the series at e5fc7f4 above: the machine was slower by about as much as the code is faster, so only alternating runs
show the gain. **The median of 300 s is still not met reliably on Zen 5, and is missed on Zen 3.** It needs a step of
about 0.7 ms on the slowest machine. What remains of the step is a flat profile of PyTorch's eager dispatch.

A day later, c5da8d9 took 309, 282 and 242 s on 28 cores with the same trainer, so the difference is the machine's.
10,000 clients took 983 s then. Their audit took 231 s against an earlier 127 s, which looked like a regression; run side
by side on that ledger, the audits of c82dd08 and c5da8d9 took 202 and 208 s.

## Without stalls

The trainer is saturated (1.0 core), and its step is the whole cost: 739, 743, 733 steps/s at be8c0c8, alternating
with centralized training at 664, 707, 699 (default Adam) and 854, 868, 875 (fused Adam). Alone, the trainer does
about 900 steps/s; beside the client hosts it loses a fifth, presumably to shared caches and sibling threads. So it
beats PyTorch's default and misses the fused optimizer by 15%.

With the native product on Zen 5, at 256 x 16: 1,105, 1,090, 1,149 steps/s over an epoch, alternating with d3a1315 at
849, 652, 807 over 25,000 steps, and with fused centralized training at 522, 923, 502. The longer window cuts the
hosts' CPU time by 40%, and alone gains 7 to 11% (on Zen 3, medians of 756 → 837 with MKL and 813 → 872 without). Zen 3 ends level
with the fused optimizer, 1% below in the median.

With direct calls and skipped zeros, on Zen 3 with wide-area delays and 30,000 steps, alternating: 958, 1,077, 1,043
steps/s against 773, 825, 815 at c82dd08. On Zen 5, full epochs without delays ran at 1,347, 1,355 and 1,424.
