# The software's share of an exact step

**Problem.** At 30b5bc1, a step of 900 clients without delays cost the leader 113 ms of CPU time, and each participant 1.7 ms. Bare passes and masks
take 0.87 ms after a sleep, and 0.06 ms in a loop. A gateway took 380 µs for a participant, against 190 µs for its system calls, AES and sum
after a sleep. The targets were 2.5 times the rate with 900 clients, 1.5 times with 16, and half the leader's CPU time. **None was shown.**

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
| The chain's sync overlaps the pass and the record's sync | At most one sync, 0.65 ms on this disk | Not measured |
| Samples load during the previous commit | At most the load time of a client that returns within 16 steps | Not measured, and `gpsl plan` omits it |

Together, in one simultaneous pair of runs with 200 clients, 3 hosts and 2 gateways on a busy machine, a step took 218 → 179 ms. The leader's CPU time
was 148 → 115 ms, of which the coordinator had 36 → 21, and the clients' was 291 → 239 ms.
Three alternating pairs with 16 clients gave 11.0 → 15.0, 12.7 → 14.3 and 19.1 → 20.7 steps/s. That machine's host was overcommitted, and the ranges overlap, so they show no gain.

**Rejected.**

- Keeping every small graph. The repeated pass detects a model that keeps state.
- A message for each predicted request. It would add a third to the gateways' messages, so the prediction is a field of `BackwardRequest`.
- Sealing during the backward phase. A client that then failed would hold training.
- Syncs in simulated clients by default. The clients of one host would wait for each other, so `simulation.client_fsync` is off.

**A mistake.** The first concurrent sync forgot a failure, so a repeated request was answered without a durable link. The write and its sync are now repeated.

**Remaining.** The gateways take 58% of the leader's time. The trainer spends 37% of its time on saving and checking its state.
