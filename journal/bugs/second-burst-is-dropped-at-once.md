# A second burst was not retried

`second_burst_is_dropped_at_once`, found by an independent test of sampling. After six corrupt files, an outage of 8 s
dropped healthy images at once.

**Cause.** A burst that outlasted the timeout excused all later ones of a similar estimated size.

**Fix.** A report names the index ranges of its unreadable runs, found by an exponential search. Only ranges that have
outlasted the timeout are excused.

**Test.** tests/replica/coordinator/test_client_data_reports.py. **Cost.** One timeout for each separate run of corrupt files, and
again if a changed list shifts it.
