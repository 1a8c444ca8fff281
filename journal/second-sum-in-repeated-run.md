# A repeated run gives a second sum

Case `second_sum_in_repeated_run`, found by an independent test of the secure aggregation.

**Symptom.** Two runs with equal seeds, and one label corrected in between, are equal up to that sample's window. The
difference of its two sums is a multiple of the sample's input.

**Cause.** P6: equal seeds must give equal batches.

**Fix.** None keeps that promise, so this is a limit of the design. The threat model in docs/secure-aggregation.md
states it, with the remedy: another `sample_order_seed` for a run on changed data.

**Test.** None; the determinism tests require the cause.

**Cost.** None.
