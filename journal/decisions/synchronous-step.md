# The synchronous step: 5 times Flower, not 10

At 1 x 1 nothing overlaps, so a step is the sum of five latencies. Medians on `lan.toml`, in milliseconds, before the
last two changes below:

| Hosts, gateways | Forward | Train | Backward | Client update | Commit | Steps/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20, 6 | 15.3 | 4.5 | 14.7 | 3.2 | 9.4 | 18.8 |
| 26, 10 | 12.7 | 4.4 | 12.7 | 3.1 | 9.4 | 21.7 |

Ten times Flower's 5.8 steps/s leaves 17 ms for all five.

## The limit

**Clients that compute nothing would not reach it.** With both passes replaced by zeros, and no samples loaded or
recorded, a step took 16, 26 and 25 ms, alternating with 27, 38 and 35 ms for the real clients. That is 1.5 times
faster, or about 8 times Flower. The rest is 16 hops between processes, 680 TLS messages and a replicated write.

**Every hop starts with cold caches.** A client's two passes take 0.5 ms in a hot loop and 1.8 ms in a host, and the
trainer's step 0.6 against 3 ms. Bare PyTorch shows the same. Seven forward and backward passes of the client model,
in microseconds a pass:

| | Forward | Backward |
| --- | --- | --- |
| Hot loop, 1 process | 13 | 35 |
| Hot loop, 24 processes | 20 | 55 |
| One burst every 20 ms, 1 process | 96 | 196 |
| One burst every 20 ms, 24 processes | 98 | 199 |
| The same, spinning instead of sleeping | 101 | 203 |

Wrong guess: that a sleeping virtual core loses its caches, and busy polling would keep them. Spinning changes
nothing, so the likely cause is other machines' threads on the same physical cores.

The busiest of 24 hosts serves 11 clients a step, against a mean of 7. A host's profile is flat: the interpreter 47%,
PyTorch 16%, the kernel 11%, NumPy 7%, libc 6%, cryptography 4%. Real clinics would each have a processor. The Flower
peer's clients compute in NumPy, and it has no TLS and no disk.

## Attempts

| Attempt | Result | Kept |
| --- | --- | --- |
| MessagePack for the training state (`architecture.md`) | 19.3 → 22.8 steps/s | Yes |
| 24 hosts and 8 gateways | 15% in the single pair above. In separate series on a quiet machine, 22.8 before and 22.7 after. | Yes, with no gain shown |
| Keeping small autograd graphs instead of repeating the forward pass | Backward 340 → 265 µs, forward 451 → 484 µs: 5% of a client's arithmetic, under 2% of a host's time | No |
| 30 hosts | 31.5, 33.7, 30.0 against 34.7, 24.0, 28.1 steps/s, within the noise | No |
| Assigning hosts by the probability of taking part in a step | The busiest serves 11.05 clients instead of 11.06 | No |
| No cyclic garbage collection | 27.5, 29.5, 21.9 steps/s in the same series | No |
| Hosts that poll instead of sleeping | No gain in one run | No |
| Sending positions a step early, so that samples load during the commit | Not built: it changes the client protocol, and gains only a part of the factor 1.5 above | No |
| Sending the gradients before the server's optimizer step | The train phase fell from 1.0 to 0.88 of the update phase, about 0.4 ms | Yes |
| A faster commit (`commit-latency.md`) | 1.5 to 2 ms | Yes |

The last two and the native matrix product together, alternating on a dedicated Zen 3 machine, 2,000 steps a run:

| | Steps/s | Flower, next to each run |
| --- | --- | --- |
| `d3a1315` | 27.2, 26.7, 25.8 | 5.3, 5.5, 4.7 |
| `dacbf35` | 30.6, 30.8, 29.2 | 5.7, 5.9, 5.9 |

**The target is missed: 5.2 times Flower.**

Wrong guess: the Flower peer first ran at 2.4 to 2.8 steps/s, which made the ratio look twice as good. Pinning its
server to one core removes GIL contention and doubles its rate.

## After secure aggregation

Exact training became the default for many Tasks, so the step was traced again, on 8 cores of Zen 5. Milliseconds:

| Synthetic task | Forward | Train | Backward | Client update | Commit | Step |
| --- | --- | --- | --- | --- | --- | --- |
| 16 clients on 4 hosts, ddcf53f | 7.5 | 2.6 | 7.4 | 3.6 | 6.8 | 27.9 |
| 900 clients on 6 hosts, now | 29.0 | 2.1 | 33.7 | 3.0 | 5.2 | 73.0 |

No timer or batching delay is on the path, and a commit has two concurrent fsyncs on each replica. P3 forbids sending the weights before the commit.
With a processor for each client, the floor of this code is about 18 ms: 13 ms to train, update and commit, 2 ms for a client's two passes,
and the gateway's work.

A client costs its host about 1.1 ms a step. Encoding and masking are 0.15 ms of that, and key agreement 0.04 ms in the first 300 steps. The
rest is flat: no line has more than 6%. **With 900 clients on 8 cores, a step is still about 1.5 times as long as in release 0.1.0**, which had no masks,
half the upload, and fewer checks of each pass. A real client pays that as a fraction of a millisecond beside two round trips.

| Change | Result | Kept |
| --- | --- | --- |
| Clients of one process share the check of a neighbor's certificate | A new neighbor takes 0.14 ms instead of 0.64, partly by a quieter host | Yes |
| The chain link and the forward request in one TLS write | With the row above, 12.4 → 14.4 steps/s with 900 clients in one pair; no clear gain with 16 | Yes |
| 8 or 16 hosts for 16 clients instead of 4, on 32 cores | 34.4, 32.7 → 36.8, 41.0 or 42.6, 43.8 steps/s | 8: each host imports PyTorch |
| Replicating the server half of a 270 KB state early (`large-state-commit.md`) | 26.1, 34.1 → 29.4, 31.7: within the noise | Yes: large states need it |
| Keeping the last pass's graph instead of repeating the forward pass | Not built. It would save a ResNet client 6 of its 12 ms in the backward phase, but the repetition is what detects a client model with hidden state. | No |
| One fsync for a deployed client's chain link and its record | Not built or measured; simulated clients do not sync | No |
