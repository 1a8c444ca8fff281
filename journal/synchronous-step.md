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
