# With `ema_decay`, every commit deleted the row store

**Symptom.** A run whose client layers finish early trained about 3 steps for each round of 6 clients that were never online together.
The weights were right, and every earlier test had its clients online, so none had noticed.

**Cause.** A stream's key is a hash of the weights without their average. The leader took that length from `client_weight_bytes`, which includes
the average. So each commit gave new keys, and the previous rows were deleted. The deterministic simulation has no average.

**Fix.** The trainer reports `unaveraged_weight_bytes`. `test_single_online_client.py` asserts that each client uploads with one version of the weights.

**Wrong guess.** The rechecks were suspected first, since the clients restarted in each round. The ledger had no `InvalidateRows`.

This defect had also hidden a second one. If the last update changes no weight, two versions share a hash, but the audit cannot see that, since
their digests differ by the average. So the key ends with the last trained version. Without that, the same file's audit test is unverified.
