# A failover forgot reported sample counts

Case: `failover_forgets_reported_size`. Found by an independent test of the sampling.

Two clients reported 18,000 samples, the leader was killed, and the operator dropped them. Status and the audit reported
100 dropped samples. The cause, the fix and the test, which has a variant with a failover, are those of
[shrink-before-first-epoch.md](shrink-before-first-epoch.md).
