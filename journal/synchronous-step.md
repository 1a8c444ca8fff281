# The synchronous step: 4 times Flower, not 10

At 1 x 1 nothing overlaps, so a step is the sum of five latencies. Medians on `lan.toml`, in milliseconds:

| Hosts, gateways | Forward | Train | Backward | Client update | Commit | Steps/s |
| --- | --- | --- | --- | --- | --- | --- |
| 20, 6 | 15.3 | 4.5 | 14.7 | 3.2 | 9.4 | 18.8 |
| 26, 10 | 12.7 | 4.4 | 12.7 | 3.1 | 9.4 | 21.7 |

Ten times Flower's 5.8 steps/s leaves 17 ms for all five, and the three that involve no client already take that.

A client's two passes take 0.5 ms in a hot loop, and 1.9 ms in a host, with TLS and cold caches. The busiest host
serves about 14 clients a step. Its profile is flat: the interpreter 40%, PyTorch 19%, NumPy 10%, libc 10%, the
kernel 9%, TLS 5%. Real clinics would each have a processor, so 30 of these 47 ms are the simulation's own. The
Flower peer's clients compute in NumPy, and it has no TLS and no disk.

| Attempt | Result | Kept |
| --- | --- | --- |
| MessagePack for the training state (`architecture.md`) | 19.3 → 22.8 steps/s | Yes |
| 24 hosts and 8 gateways | 15% in the single pair above. In separate series on a quiet machine, 22.8 before and 22.7 after. | Yes, with no gain shown |
| Keeping small autograd graphs instead of repeating the forward pass | Backward 340 → 265 µs, forward 451 → 484 µs: 5% of a client's arithmetic, under 2% of a host's time | No |

Wrong guess: the Flower peer ran at 2.4 to 2.8 steps/s, which made the ratio look like 8.5. Pinning its server to one
core removes GIL contention and doubles it to 5.7, 5.8, 6.2. Against that, 22.7, 22.9, 22.6 steps/s is 3.9 times.
