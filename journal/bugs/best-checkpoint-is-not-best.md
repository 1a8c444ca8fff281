# One unreadable sample deleted the best checkpoint

Case `best_checkpoint_is_not_best`, found by an independent test of validation.

**Symptom.** Early stopping and `export --best` chose a loss of 1.10 over 0.80 on the same samples.

**Cause.** A client whose sample count differed by one was left out of a comparison, although it had 98% of the samples.
Such comparisons are not transitive, and each result met only the best one so far.

**Fix.** Counts within 5% are comparable. One `Ranking` serves both users: it keeps the best result on each set of
samples, and a result on other samples than the best one must also beat the earlier best ones. Their checkpoints stay
until a new best one covers the same samples. One total order on the clients common to all results was rejected, since a
later result could then make a deleted checkpoint the best. Stored evaluations replay by the rule that wrote them.

**Test.** tests/ledger/test_early_stopping.py.

**Cost.** Ledger record 5 and snapshot 6. `keep_checkpoints` keeps one more state for each set of samples that has had
the best result.
