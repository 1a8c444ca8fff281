# The short retry of an accepted burst stopped uploads, and was repeated for each range

Cases: `failover_stops_upload_at_accepted_burst`, `added_sample_retries_each_accepted_range`. Found by an independent test of [the previous fix](accepted-burst-holds-run-again.md), of which both were regressions.

**Symptoms.** After a failover, a client uploaded no rows beyond its accepted corrupt files until a window needed them. After an added sample, the run waited 20 s for each accepted range.

**Causes.** Only a window's held report measured the retry. Each unknown range had its own.

**Fix.** Without a window, the short retry ends after 20 s of a client's failed uploads. A gap above 60 s restarts it. Once a range's retry has ended in an epoch, other ranges need none while their total is within the accepted count.

**Cost.** After that retry, an outage within the rest of the accepted count is dropped at once. Two upload failures 20 to 60 s apart count as one outage.

**Tests.** `test_short_retry_elapses_without_a_window`, `test_one_retry_covers_all_ranges_within_the_accepted_count`.
