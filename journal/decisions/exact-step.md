# The software's share of an exact step

**Problem.** At 30b5bc1, a step of 900 clients without delays cost the leader 113 ms of CPU time, and each participant 1.7 ms. Bare passes and masks
take 0.87 ms after a sleep, and 0.06 ms in a loop. A gateway took 380 µs for a participant, against 190 µs for its system calls, AES and sum
after a sleep. The targets were 2.5 times the rate with 900 clients, 1.5 times with 16, and half the leader's CPU time. **All three are missed.**

**Result.** `experiments/exact_step/compare.py` on an idle machine with 32 cores: three runs, alternating with 30b5bc1, with the seeds 7101 to 7103.

| | 30b5bc1 | Now | Factor | Target |
| --- | --- | --- | --- | --- |
| Steps/s with 900 clients | 18.5, 18.0, 18.2 | 23.1, 22.6, 22.3 | 1.24 | 2.5 |
| Steps/s with 16 clients | 34.6, 34.6, 34.5 | 34.5, 36.7, 37.0 | 1.06, and the ranges overlap | 1.5 |
| The leader's CPU ms a step, with 900 | 148, 152, 151 | 111, 113, 110 | 0.73 | 0.5 |
| Of those: gateways; coordinator; trainer; consensus | 106; 29; 8.8; 6.8 | 84; 12; 8.2; 6.3 | | |
| The clients' CPU ms a step, with 900 | 479, 496, 487 | 378, 391, 390 | 0.80 | |

**Profile.** It is flat. Of a client's CPU time, loading took 14%, the repeated forward pass 12%, the first one 10%, sending 10%, and the fixed-point encoding 9%.
Sample by CPU time on a busy machine: a wall-clock sampler attributed 19% to two calls of `time.thread_time`, probably because the scheduler preempts there.

| Change | Its own gain | Method |
| --- | --- | --- |
| A model of pure layers keeps a small graph, and skips seeding and the weight check | Both passes: 425 → 250 µs | Median of five alternating loops, on a busy machine |
| `load_batch`'s pair is copied without `tree_map_only` | A load: 128 → 89 µs | The same |
| `encode_tensor` through the array interface | 7.2 → 4.8 µs a call; not visible in a whole pass | The same |
| `is_finite` searches the bytes of small rows | 4.1 → 0.7 µs | The same |
| A gateway reports a window's results together | Coordinator CPU: 46 → 18 and 40 → 17 ms | A prototype, with 900 clients |
| The first client to answer holds the key | 266 → 235 and 290 → 256 ms a step | A prototype, with round trips |
| The chain's sync overlaps the pass and the record's sync | At most one sync, 0.65 ms on this disk | 6.0 → 4.2 ms; a single sync takes 3.7 | Bare files on a busy ext4 disk, with 1 ms between the two writes; median of 300 |
| Samples load during the previous commit | At most the load time of a client that returns within 16 steps | Not measured. `gpsl plan` models it. |
| `_fixed_point.c` encodes the gradient | 93 → 31 µs in a loop, 963 → 330 after a sleep; 12% → 4% of a client's CPU time | Median of 60, on a busy machine; profiles |
| Its NumPy fallback has the same noise, from SHAKE-128 and Box-Muller | A loss without a compiler: 93 → 116 µs in a loop, none after a sleep | The same |
| Consecutive slots are selected without the scan, four times a step | 85 → 36 µs in a loop, 677 → 430 after a sleep | The same |
| `is_finished` first tests the next slot's client, several times for each message | 9.8 → 2.0 µs in a loop, 201 → 50 after a sleep | The same |
| An early load also measures the magnitudes; creating a generator changes no directory | About 1% and 2% of a client's CPU time | Profiles |
| A barrier follows the proposal, and a new link count shares the next request's write | One write and one wake-up less for each gateway and step | Counted |
| Frequent messages are dispatched first | Within the noise | Profiles |

**Where a step's 43 ms go**, with 900 clients on 24 hosts and 8 gateways (`experiments/exact_step/timeline.py`, one run on the idle machine):

| Forward phase | Server pass | Backward phase | Seal | Key | Client-side update | Commit |
| --- | --- | --- | --- | --- | --- | --- |
| 12.4 | 3.3 | 15.8 | 2.3 | 1.0 | 3.8 | 4.4 |

The target is 22 ms. The serial part alone takes 15, which leaves 7 for both phases. The busiest host has about 12 participants, so each could take
0.6 ms instead of 2.3. Bare PyTorch passes with the encoding take 0.45 to 1.4 ms once the process has slept.

**The wrong guess** was that the times of a loop apply. After a sleep of 20 ms, the same passes and encoding took 1,900, 1,000 and 700 µs in three consecutive
calls, against 300 in a loop. Every process of an exact step sleeps between its messages, probably loses its caches and branch predictions, and runs each
function once. So the profile is flat, and replacing 35 NumPy calls with one function gained most.

**Rejected.**

- Keeping every small graph. The repeated pass detects a model that keeps state.
- A message for each predicted request. It would add a third to the gateways' messages, so the prediction is a field of `BackwardRequest`.
- Sealing during the backward phase. A client that then failed would hold training. Proposing only the seal early saves 2.3 ms, but a failover
  in any backward phase would then expose the window.
- Huge pages for Python's heap, by `MADV_COLLAPSE` or `PYTHONMALLOC=malloc`. The first call after a sleep took 1,700 to 1,960 µs either way.
- A gateway that sleeps for up to 3 ms, so that it reads several replies at once (`experiments/exact_step/pause_between_replies.patch`).
  In one run, its CPU time was 87 → 84 ms, and the rate 22.6 → 21.1 steps/s.
- Four gateways instead of eight. In one run, 84 → 74 ms of CPU time, and 22.3 → 22.0 steps/s. The default also has to carry stale windows.
- Syncs in simulated clients by default. The clients of one host would wait for each other, so `simulation.client_fsync` is off.

**A client still calls `fdatasync` twice.** The calls overlap, which gives three quarters of a single sync's gain. The links must be durable, or a client
that lost power would accept a coordinator that was restored from a backup. So the record's file would have to hold them:

| Option | Why it was not built |
| --- | --- |
| The new links in each record | Every client would store the whole chain again: 354 GB in 30 epochs. |
| 16 bytes of the chain hash in each record | The evidence would be 21% of 0.4.0's, above the target of a fifth. An audit after a power loss would lack the last links. |
| One write-ahead file for both, or alternating slots for links in the record file | The audit and the restart would each need a recovery step, for 0.6 ms. |
| Only the backward reply waits for the chain's sync | A client could forget weights for which it has sent activations. |

**A mistake.** The first concurrent sync forgot a failure, so a repeated request was answered without a durable link. The write and its sync are now repeated.

**Remaining.** The gateways take 76% of the leader's time, or 500 µs for a participant. About half of that is TLS and system calls, and a fifth is NumPy calls
on one or two rows. Halving the leader's time needs a native path from the socket to the arena. With 16 clients, the trainer and the two commits are half of the step.
