# A repeated run gives a second sum

Case `second_sum_in_repeated_run`, found by an independent test of the secure aggregation.

**Symptom.** Two runs with equal seeds, and one label corrected in between, are equal up to that sample's window. The
difference of its two sums is a multiple of the sample's input.

**Cause.** P6: equal seeds must give equal batches.

**Fix.** None keeps that promise, so this is a limit of the design. The threat model in docs/secure-aggregation.md
states it, with the remedy: another `sample_order_seed` for a run on changed data.

**Test.** None; the determinism tests require the cause.

**Cost.** None.

## The fix in 0.5.0

The conclusion above was wrong. P6 needs equal batches for equal *settings*, and the order's seed can be one of them.

| Option | Result |
| --- | --- |
| Refuse an order seed that the ledger has trained with | Every ordinary second `run start` fails, and a wiped ledger knows no seed. |
| Mix the count of earlier runs into the seed | A restore repeats that count. |
| A random order for every run | Two new clusters, or `gpsl simulate` twice, no longer give equal weights. |
| **The first run uses `seed`; a later one hashes its random run id** | Chosen. A repeated request has the same id, and the ledger stores the result, so no failover changes it. |

Two more ways to the same leak appeared on the way.

- **The successor of a failed trial** had the same order and initial weights, and its clients load their data again. Its seed is now a hash of the
  abandoned run's, not of a run id, so simulations and `gpsl tune` stay deterministic. It no longer equals a first run with `trial = false`.
- **A wiped or restored ledger** takes the next run for the first. `run start` therefore leaves an empty file in the operator's bundle. That fails for a
  read-only bundle, a second operator and a new `gpsl init`. So the leader marks a run that has a first run's order, and a client with sample records
  of another run refuses it. Changing the order by itself when such a client joins was rejected: the printed seed would be wrong, and a late client
  would still need the refusal.

Not covered: the ledger, the operator's file and the client's records are all lost; and a pool so small that a window holds all of it in any order.

**Tests.** tests/replica/coordinator/test_sample_orders.py, whose random histories fail with 0.4.0, and tests/deployment/test_restore.py.
