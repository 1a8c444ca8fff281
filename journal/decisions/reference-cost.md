# The time and CPU cost of the reference epoch

## Problem

At 30b5bc1 the reference took 177 s and 1,300 CPU seconds. The aim was 1.3 times the speed at half the CPU time, with the same schedule.
[The trainer's step](native-step.md) is the only large part of the time that is not a stall. This entry has the rest.

One profile at 36a94da7, on 16 overloaded cores, which inflates every figure:

| Client hosts | Gateways | Trainers | Launcher and audit | Coordinators | Consensus |
| --- | --- | --- | --- | --- | --- |
| 880 s | 210 s | 133 s | 120 s | 74 s | 63 s |

The arithmetic is a small part. A sample's generation and its two passes need about 1.5 µs, or 45 s for the epoch, and the trainer's products 19 s.
Most of the rest is 185,000 requests, each of which runs about 1 ms of Python with cold caches. The schedule fixes their number.

A sampling profiler from outside counts a preempted thread as running, so under load it overstated each system call by a factor of three or more.
The later profiles used a CPU timer's signal within each process.

## Changes

Each figure is indicative, from a loaded machine.

| Change | Gain by itself |
| --- | --- |
| No row is uploaded for both the earlier and the final client weights | 5.2 of 13.5 million uploaded rows, and see below |
| Hosts are forks of four processes | 20 of 24 imports of PyTorch, at about 3 s each |
| A native generator of the synthetic samples, with the same bits | 328 → 92 µs for 256 samples, 38 → 7 µs for one. The launcher's final accuracy no longer starts OpenBLAS's threads, which had spun for up to 45 s under load. |
| The launcher polls a long run once a second instead of five times | Four fifths of its TLS handshakes, which had taken 13% of a core, and as much at the gateways |
| A sample order sorts packed keys, and uses the stable `argsort` only after a tie | 117 → 38 ns a sample for 33,000 samples, 203 → 84 for 400,000 |

The second to fourth rows make only simulations cheaper. One fork parent would save three more imports, but all clients would share a hash seed,
and a Task whose labels depend on a set's order would pass a simulation.

**The row store had slowed the reference.** When the client layers finish, seven windows without a backward phase are in flight, each on other weights.
The store began its uploads for the final weights at the committed step, so every client sent those windows' rows twice, before the rows that were needed.
That phase took 45 s against a modelled 24. Uploads now begin after those windows, and at the size that this lead allows.
A client's next inventory is then taken early too, so the boundary step followed the last full one within 0.3 s instead of 5 s.

Two first versions still uploaded rows twice in 15 and 6 of 24 simulated seeds. A window leaves the pipeline before its commit, so the
open windows do not tell where the earlier weights end.

## Result

30b5bc1 against e59316b7, alternating on 32 otherwise idle cores, on seeds that tuned nothing. Every audit passed, and the staleness was 23,432 steps in all runs.
The candidate also has cheaper requests and the rules of 0.5.0, so these are not the gains of the changes above alone.

| Seed | Epoch, s | Speed | CPU seconds of the command | Share | Accuracy, % |
| --- | --- | --- | --- | --- | --- |
| 7101 | 201.1 → 163.5 | 1.23 | 1,471 → 991 | 0.67 | 91.865 → 91.859 |
| 7102 | 156.2 → 126.0 | 1.24 | 1,282 → 945 | 0.74 | 91.090 → 91.094 |
| 7103 | 137.1 → 119.8 | 1.14 | 1,206 → 968 | 0.80 | 92.722 → 92.721 |

**Both aims are missed.** The epoch is 17 to 38 s shorter, and the stalls keep the rest. The hosts' profile is flat: no function has more than 5% of its own.
Halving the CPU time would need a request path outside Python, or fewer windows, which is another schedule.
The audit took 9.6 s instead of 7.0. The accuracies probably differ because stored rows are computed in other chunks, which changes their rounding.

`benchmarks/accuracy/fields.toml` tuned nothing. With 16 clients at 512 × 4, its first 20,000 steps took 3.7, 3.8 and 3.8 s instead of 10.1, 7.9 and 8.3,
with 57 to 60 CPU seconds instead of 78 to 108, and the same accuracy. That is with the declarations that the last item below describes.

**10,000 clients were not measured.** At their B = 2,048 the products are about 90% of the native pass, and its activations exceed the L2 cache.
Three pairs on an overloaded machine gave 6.0, 8.5 and 8.3 ms a step against 12.2, 8.4 and 8.8, which shows no reliable gain.
The next thing to try there is to run the whole pass on 256 rows at a time.

## Not changed

- **The clients' products** use MKL, and take 8% of the hosts' time. The native kernel might halve that, but would change every client's rounding.
- **Retaining the graphs** of large passes would save 4%, at 640 bytes for each of 6 million rows in flight.
- **The probe of 256 single inputs** takes 3%, and seeding the three global generators 4%. Both are checks or promises.
- **Listing the inputs of a dataset without ids.** With validation and without `is_held_out`, each inventory hashes every training input.
  A dataset with `load_batch` is loaded row by row for that, at about 0.2 ms each, because its batch may mix rows. `benchmarks/accuracy/fields.toml`, with 7.5 million rows,
  had not started after 134 s, against 12 s at 30b5bc1. Hashing batches after a spot check would be 50 times as fast, but could miss an overlap.
  The suite's datasets now declare `is_held_out`, also at the clients without validation samples.
