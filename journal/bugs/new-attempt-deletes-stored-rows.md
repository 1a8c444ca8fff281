# A new attempt deleted the stored rows of its uncommitted windows

Found by an independent review of the tests: `test_final_weights.py` ran four picked seeds, and failed for 10 of the first 100.
While the client layers finished, clients uploaded rows that the leader had already stored. No weight was wrong.

**Cause.** The store kept only the rows of the final weights and of the pipeline's planned windows. A new attempt has planned none at first.

**Fix.** `WindowFeeder` keeps, for each weights id, the last window that any attempt has planned on it. Its rows stay until that window commits.

**Cost.** Not measured. Rows of a discarded attempt stay for at most the pipeline's depth.

**A wrong guess.** Seed 41 still failed. There, unsealing aborts a session, as it must, and two requests in transit never reach the store.
The test now excuses exactly the rows of those transfers. Without the fix, the other nine seeds still fail.

**Test.** tests/simulations/cluster/test_final_weights.py, with seeds 0 to 99.
