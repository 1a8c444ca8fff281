# A return tripled a small client's share

Case: `return_bias`. Found by an independent test of the sampling.

**Symptom.** A client with 300 of 100,000 samples was back after 70% of the epoch. The last 30% had all 300, instead of
90 ± 8, and the audit passed. A larger client was instead left out for the rest of the epoch.

**Cause.** The only limit was 1% of all remaining slots, which bounds no small client's share. Beyond it there was no
return at all.

**Fix.** The fraction of its slots that a departed client has missed counts toward the total of 20% that deferrals have,
so its share rises by at most a quarter over all its returns in an epoch. Beyond that or the 1%, `DropMissedSamples`
passes those positions, and the client returns with its later slots. That entry changes no row, so the return itself is
as before. The audit checks the total, except for returns that 0.3.0 or earlier wrote.

**Cost.** A small client that is away for more than a fifth of the rest loses what it has missed. A large one loses less
than before. The substitutes of dropped slots came from the other clients' later samples, so the client's later share is
higher by their fraction of those.

**Tests.** `test_client_that_is_back_rejoins_with_a_bounded_share` and the audit's rejection in
tests/audit/test_return_limits.py. The cluster simulation checks both limits, and that no missed sample is dropped
within them.
