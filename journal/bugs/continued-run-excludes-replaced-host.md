# A replaced host could not find its borrowed samples

`continued_run_excludes_replaced_host`, found by an independent test of sampling. A client with one more sample lost 572 of
577 in the continued run.

**Cause.** Only the lost sample list mapped the borrowed indices to ids.

**Fix.** The client guesses the lost list by removing the first rows, the last rows or adjacent ids, and verifies the guess
by the committed digest. With scattered additions or removals on a lost disk it still departs for that epoch, on record: any
other answer could use a sample twice.

**Test.** tests/client/test_local_state.py. **Cost.** Up to a few seconds of hashing.
