# A native matrix product behind PyTorch

## Problem

The reference epoch took 331 s and needs a trainer step of 0.9 ms or less (`reference-epoch.md`). The step took
1.1 ms, 45% of it in nine float32 products of 34 MFLOP in all. MKL, which PyTorch links, runs an AVX2 kernel on every
AMD processor. A Zen 5 core with AVX-512 can do 64 FLOP a cycle, about 200 GFLOP/s; MKL reached 80.

## Options

| Option | Verdict |
| --- | --- |
| NumPy's OpenBLAS behind `aten::mm` | The nine products took 550 µs against MKL's 684 in one run, before the cost of nine calls into Python. |
| A C++ extension for `aten::mm` | Not built: it ties the installation to one PyTorch version and its headers. |
| Make MKL's vendor check return true | Not built: it relies on a private symbol, and runs kernels on processors that MKL excludes. |
| A hand-written executor for `Linear` and `ReLU` stacks | Not built: it would serve the synthetic task and little else. |
| Interpose the BLAS symbol `sgemm_` | **Chosen.** |

PyTorch calls `sgemm_` through its procedure linkage table, so a library that is loaded first receives the calls. The
interface is the BLAS standard, the library needs neither Python's nor PyTorch's headers, a call costs nothing extra,
and any model's `Linear` layers gain. If a PyTorch build binds the symbol otherwise, nothing changes.

The kernel is the usual one: a panel of B is copied to the L1 cache, and a tile of 6 × 4 vectors stays in registers.

## Gain

Microseconds for the forward product on Zen 5, the best of 7 alternating runs:

| Rows × inputs × outputs | MKL | AVX-512 | GFLOP/s |
| --- | --- | --- | --- |
| 256 × 128 × 128 | 102 | 44 | 191 |
| 256 × 128 × 14 | 33 | 8 | 118 |
| 256 × 512 × 512 | 1,887 | 928 | 145 |
| 2,048 × 2,048 × 2,048 | 345,000 | 181,000 | 95 |
| 16 × 4,096 × 1,024, bound by memory | 3,664 | 3,813 | 35 |

Of 48 products in 16 shapes, two were slower, by 1% and 4%. The whole step, alternating on a busy machine, went from
1.18, 1.46, 1.66 ms to 0.79, 1.01, 0.67 ms. Interleaved every 20 steps, it takes 0.71, 0.68 and 0.67 of MKL's time.

**Wrong guess: that every machine would gain.** The first comparison on a dedicated machine showed nothing (801
against 795 steps/s), because that one was a Zen 3, without AVX-512. The second wrong guess was that MKL's AVX2 kernel
is poor. It is near that instruction set's limit, and an AVX2 variant of ours equals it in a hot loop, or is up to a
third slower on a few shapes. Inside a step it still gains a little, presumably from less code per call:

| Zen 3, alternating | MKL | AVX2 variant |
| --- | --- | --- |
| Trainer step, ms | 1.28, 1.06, 1.07 | 1.04, 1.05, 0.99 |
| `lan.toml` at 128 × 16, steps/s | 744, 795, 756 | 813, 746, 825 |
| At 256 × 16 | 841, 826, 837 | 872, 815, 873 |

That is about 4%, with one run of three lower. It stays because both variants come from one source. Intel processors
keep MKL; none was measured.

## What did not help

| Attempt | Result |
| --- | --- |
| 2 or 4 spinning threads that split a product's rows, which would keep the result independent of the thread count | With AVX-512, 0 to 13% slower: the operands move between cores, and Adam then slows too. With AVX2, 4 threads gain 1 to 10%. |
| `mxfast=0`, a larger `tcache`, or no huge pages in glibc's allocator | No difference above the noise |
| `autograd.grad` instead of `backward` | 2.5% slower |
| No clone of the activations | 1.4% faster, but an in-place first layer needs it |
| No profiler annotation around `Optimizer.step` | 4% faster, but it patches PyTorch |

On a quiet core the step then took 0.51 ms: products 0.19, Adam with its Python 0.08, softmax and its gradient 0.08,
and the rest in dispatch, autograd and small kernels.

## Skipping zeros

The dense kernel is near the processor's limit, so only less arithmetic could help. In the trained synthetic model,
36 to 40% of the first hidden layer's outputs are not zero, and 19 to 32% of the second's. Their gradients have the
same zeros, so each of the three large products has a sparse left factor. The same holds for any `Linear` layer next
to a ReLU.

If a sample of 128 elements finds few nonzeros, the kernel builds a bit mask for each row, and adds only the rows of B
that it names, into eight vectors. The order of the terms is unchanged, so whole epochs give the same weights as
before. A panel of B with an infinity or a NaN takes the dense kernel, because a zero times either is NaN.

Microseconds on Zen 5, dense → sparse, alternating:

| Product | Nonzeros | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| Forward, 256 × 128 × 128 | 38% | 103 → 60 | 61 → 58 |
| Input gradient | 25% | 112 → 51 | 57 → 36 |
| Weight gradient | 25% | 116 → 55 | 53 → 38 |
| 256 × 1,024 × 1,024 | 38% | 12,249 → 7,001 | 6,766 → 5,477 |
| 256 × 128 × 128, dense | 100% | 105 → 108 | 55 → 55 |

Each multiplication now needs a load, so skipping pays only up to about 55% of nonzeros with AVX2, and 40% with
AVX-512. Of 17 cases the worst was 12% slower, with AVX-512 at 52%. The whole step takes 0.89 of its time with AVX-512
and 0.79 with AVX2, measured as in `trainer-dispatch.md`.

| Attempt | Result |
| --- | --- |
| The plain C loop | Hardly faster than dense at 38%: GCC computed each of the eight addresses separately. An empty `asm` statement fixed that. |
| Four vectors instead of eight | 15 to 30% slower with AVX2, bound by the latency of the additions. So products with 32 columns stay dense. |

## Cost

The product rounds differently from MKL, so P6 needs the same build on all replicas. The package now builds with
setuptools, whose optional extensions need no build script. More than one trainer thread returns to MKL.
