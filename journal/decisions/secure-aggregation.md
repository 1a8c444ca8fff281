# Secure aggregation

## Problem

One sample's gradient of a first `Linear` layer is the outer product of its output gradient and its input. Dividing
a row by the bias gradient gives the input; `tests/end_to_end/test_secure_aggregation.py` does so.

The same division ran on everything that the leader's gateways received in real runs: 3 replicas, 32 clients with 20
Fashion-MNIST images each, `Linear(784, 32)` and ReLU on the client, 10 steps of 64 at 1 x 1. Of the 282 replies, 76 covered one
sample. The division takes the row with the largest bias gradient, and is compared with each of the client's images.

| Code | Images recovered within 1e-7 | Best correlation: median, maximum |
| --- | --- | --- |
| Release 0.1.0 (263f9ca) | 81 | 0.93, 1.00 |
| With masks | 0 | 0.05, 0.11 |
| The same fixed-point words without masks, as a control | 81 | 0.93, 1.00 |

More than 76 are exact because a ReLU can be inactive for all samples but one. The repository's test has the last two rows, and the
float32 gradient that 0.1.0 sent.

## Masks

Every participant must answer, so pairwise masks need no secret sharing. All pairs would cost 899 key streams for
each reply. A ring with two neighbors on each side costs 4, and tolerates 3 colluding clients.

## Keys

The keys first came from ECDH on the certificates' own keys, because a restarted client then needs no state. That was a
mistake. The operator generates those keys, they last two years, and the documented recovery wrote all of them on a
replica's host. Any copy removed the masks from every reply ever recorded.

| A client's own signed key for each | Cost |
| --- | --- |
| Session | A signature, 4 checks and 4 agreements for each client inside every failover. Not built. |
| Process | Every restart repeats the backward phases in flight for all clients, so 900 installed renewals would starve training. Not built. |
| Run, kept in the state directory | Only a lost disk repeats them. Whoever reads the key there is already on the host with the images. Chosen. |

CPU time for one client, in µs, as the mean of 2,000, in three alternating runs on a busy machine:

| | Certificate keys | Keys for each run |
| --- | --- | --- |
| Generate, store and sign | 0 | 255, 192, 274 |
| A neighbor that the process has not checked | 236, 284, 276 | 329, 266, 374 |
| One that it has | 64, 101, 97 | 65, 56, 79 |

With 4 neighbors that adds at most 0.7 ms for each client and run: 0.6 CPU-seconds at 900 clients and 7 at 10,000,
spread over their hosts. Each later neighbor costs up to 0.1 ms more than before, once. A failover costs no signature.

## Unused parameters

An optimizer treats a missing gradient and a zero one differently. The first marker for a missing one was 1e-30 in the
first element, on the guess that no real gradient is that small. With a loss scaled by 1e-22, real elements were erased.
Negative zero is the exact identity of addition, so it needs no threshold, and adding 0.0 removes it from real gradients.

## Several epochs

The first threat model compared a layer's outputs with one window's samples. But the windows of several epochs overlap, so
their equations combine. With the synthetic task (128 inputs, 32 outputs), 1,024 samples and exact training at B = 256,
least squares on the sums of 12 epochs gave all 1,024 inputs, with a median relative error of 6e-7. No masking prevents
that, since training needs the sums. `gpsl plan` therefore counts the equations.

## The fixed-point unit

The unit must be the same at all clients before any has computed its gradient. Only the last option was built.

| Option | Why not |
| --- | --- |
| One unit for all of float32 | 277 bits a value |
| From the activation gradients, which the leader knows | The client layers' Jacobian can have any magnitude, and a different one for each tensor |
| From the previous window | Needs the same fallback, and a quiet window before a loud one doubles the jump |
| Words modulo 2^64 − 1, where a client's own exponent is a rotation | One client with a tiny gradient wraps its low bits into the sum's high ones |
| Keep the unit until a masked bound leaves its range, then commit a new one and repeat | Chosen |

Details that matter:

- A client whose values overflow must wrap them, not clip them or send zeros. Otherwise the repeated window's sum
  minus the first one is that client's gradient.
- A change of membership voids a new unit that no window has used. Otherwise the rounding would depend on whether
  the overflow or the departure came first, against P6.
- The marker of an unused parameter, 1e-30, would force a new unit whenever a parameter falls in or out of use. It
  travels as a count instead.
- 32-bit words leave 12 bits in the worst case. That is below float32, so exact training has 64. Activations in
  bfloat16 have only 8 bits, so such runs keep their upload size.

## Naming a corrupt reply

The checksum in the sum paused the run without a name.

| Option | Verdict |
| --- | --- |
| Repeat the window with subsets of the clients | The leader would learn partial sums, down to one gradient. |
| Masks whose words sum to zero, so that the old checksum holds for each reply | The sum would then pass even if the masks did not cancel. |
| One more word, which makes the masked reply sum to zero | Chosen. The leader could compute it from the other words, so it reveals nothing. |

An error while the masks are added, or in a gateway's sum, still has no name. The message says what to do.

## Cost

With warm caches, on one core:

| Gradient | Encode | 4 masks | Decode the sum |
| --- | --- | --- | --- |
| 8,256 values, 64 bits | 21 µs | 45 µs | 35 µs |
| 157,504 values, 32 bits | 226 µs | 241 µs | 2 ms |

These figures misled. The reference without stalls, 16,384 steps at 256 × 16 on only 8 client hosts and a busy
machine, alternately before and after: 14.2, 13.6 and 14.5 s against 15.6, 20.0 and 17.4 s. The hosts' CPU time for
each step rose from 5.0 to 5.5 ms to 6.2 to 7.7 ms. In their profile, encoding takes 6% and the masks 5.5%; the
doubled upload is the likely rest. Those hosts were saturated. With stalls, the pipeline waits for clients instead.
