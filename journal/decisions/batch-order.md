# Batches commit in the order in which they were drawn

**Problem.** Stalls take 80% of an exact step of the reference: 38 modelled hours an epoch, against 7.7 without them. A
step has about 167 participants, and waits for the last one.

**Proposal.** Keep every drawn batch intact, but train the oldest of the next K batches that has no overdue client. No
weight would be stale, and each batch would still be a uniform draw. All figures below come from the models in
`experiments/batch_order/`. None was measured on a cluster.

| Hours of an epoch | In order | K = 16 | K = 64 | K = 256 |
| --- | --- | --- | --- | --- |
| Two round trips a step | 35.0 | 15.2 | 10.0 | 8.3 |
| With the key's round trip | 38.0 | 17.1 | 11.6 | 10.0 |
| With that, and jitter of 5 ms in the median | 43.4 | | 16.0 | |
| With the key's round trip, and X-ray bytes at 10 to 100 Mbit/s | 81.5 | 62.5 | 60.2 | 59.5 |

**The wrong guess** was that the first row's factor of 3.5 costs nothing, because the set of batches does not change.
Their order then depends on who answers, and further models showed three costs.

| Cost | Evidence |
| --- | --- |
| Biased sampling (P5) | With 20 clients whose four smallest stall for 30% of the time, the audit's tests fail at every K. They pass on the reference, where a test of each client's runs of absence still detects the order. |
| Accuracy | If a class's only client is down shortly before the end, the worst checkpoint loses 8 points of that class's recall at K = 64, and 21 at K = 256. |
| Privacy | A skipped batch is forwarded again with newer weights, which adds equations in the same inputs. At K = 64, they determine 2.6% of the reference's inputs within an epoch. In order, they determine none. |

**The limited variant** has K = 16, at most two forward passes of a batch, and skips at most 2% of a client's batches.
It passed every test, but takes 25 hours instead of 38, and timing still changes the weights (P6).

**Decision.** Rejected. A factor of 1.5 does not justify the loss of P6, and the X-ray model, whose links are the limit,
would gain at most 1.4 even without limits. A stale schedule or a frozen client half absorbs stalls in the drawn order.
