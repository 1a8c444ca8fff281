# The draw of the last substitutes did not end

Case: `substitute_draw_spins`. Found by an independent test of the commits.

**Symptom.** A client with 4.7% of 30 million samples departed while the planned windows reached the epoch's end. Every
leader then spun until it was killed.

**Cause.** Substitutes are drawn by rejection. At the end, 1.4 million candidates were void and the holes needed every
free one, so the last hole alone took 1.4 million rounds.

**Fix.** After 64 rounds, the remaining rows take the first free candidates in a keyed order. A row gets there only if
most candidates are void, so listing them costs about as much as the void set itself. Each `CommitWindow` has its limit
of rounds, and older entries have none, so stored runs replay to the same rows. The audit has its own copy.

Opening all 458 windows still took 18 s of CPU time in one call, and on an overloaded machine the leader counted as hung.
It now opens windows for half a second at a time. A departure while all of them are open still selects them anew in one call.

The audit's copy hashed each candidate of each such window in plain Python, and was stopped after 5.6 CPU minutes when half of 30 million samples had left.
It now hashes arrays: 5 s instead of 26 s under the profiler for a million samples, and 256 s for a generated ledger of 30 million.

**Rejected.** Drawing by rank among the free samples: one more unreadable sample would shift every substitute, so the
time at which a file is found would change the result. Vectorizing the rounds keeps the rows, but still needs a round
for each void sample.

**Cost.** A field in the ledger. Windows that needed more than 64 rounds get other substitutes than with 0.3.0.

**Tests.** `test_rounds_are_bounded_if_the_last_holes_need_every_free_sample` in tests/audit/test_substitution.py, and
the uniformity of the keyed order in tests/sampling/test_substitution.py.
