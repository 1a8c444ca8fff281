# Changing validation counts grew the replicated state

`ranking_grows_with_validation_counts`, found by a review of the ranking. Each evaluation added 44 kB for 900 clients.

**Cause.** `Ranking` kept all clients' metrics for each set of samples.

**Fix.** A result that never was the best keeps only a hash and a score, with equal verdicts: 46 kB instead of 4.4 MB after 100
evaluations. A former best result still keeps its record, like its checkpoint. A fixed bound was rejected, because a forgotten set
of samples can recur.

**Test.** tests/ledger/test_ranking.py. **Cost.** One field in snapshot 6.
