# Ranking the head candidates blocked a large client

A lead from a profile, in which a client was blocked for 200 s.

**Cause.** `find_sample_ranks` made one pass over all N sort keys for each of up to B candidates.

**Fix.** Above 32 candidates it inverts the sorted order, which gives the same ranks.

**Cost.** 8 bytes for each sample during the call. **Test.** `test_ranks_of_many_samples_take_no_pass_for_each`.
