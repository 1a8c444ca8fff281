# A backward request lacked a masking key

`missing_masking_key`, found by a sweep of the cluster simulation (seed 7100511 of `run_with_outages`). The client raised
KeyError.

**Cause.** A message omits the keys of those built before it. A paced request was built while an earlier, unpaced one still
waited unbuilt in the connection's backlog. The first guess, a request that the client had ignored, was wrong.

**Fix.** The waiting messages are built before a paced one is queued.

**Test.** tests/replica/coordinator/test_client_data_reports.py. **Cost.** Those messages are copied from the arena earlier.
