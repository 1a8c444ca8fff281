# A large client that reported first was needed again

**Case:** `first_large_client_is_needed_again`, found by an independent test of offline clients. The run stopped at the end of its first epoch.

**Cause.** Each client that had not reported counted as an average of the others. That overestimates the pool, so the first client listed too few boundary candidates.
With `max_steps` it also reported too few epochs, and uploaded too few rows.

**Fix.** All three follow from the samples that present clients have reported, which later reports only add to. The estimate only divides the store.

**Test.** `test_client_that_reports_first_may_have_nearly_all_samples`.
**Cost**, not measured: the first clients list up to `batch_size` candidates. Before a `max_steps` or a planned pause, they upload rows that may never train, within their share of the store.
