# `accept-loss` excused all later bursts of an epoch

**Case:** `waits burst`, found by a review of the waits. After the operator had accepted a client's corrupt files, a short outage of its other files dropped them at once, without a limit.

**Cause.** Until the epoch ends, the accepted count is the client's whole list, because the true one is not known yet. No burst up to the accepted count was retried.

**Fix.** Only a measured count excuses a burst. On real processes, 60 corrupt samples were accepted, 200 others were unreadable for 8 s, and 60 were dropped.

**Cost.** In that epoch, each other run of corrupt files costs a timeout or another `accept-loss`. So does the accepted one after a failover.

**Test.** `test_burst_is_retried_whatever_count_the_drop_guard_has_accepted`. A measured count [now only shortens the retry](ended-burst-excuses-later-outage.md).
