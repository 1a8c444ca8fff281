# Slow disks livelocked an election

**Case:** `slow_disks_livelock_election`, found by an independent test of the consensus. With 250 ms for a sync, 5 replicas took 18 s to over a minute to elect a leader.

**Cause.** A candidate began its next pre-vote before the voters had stored their votes, and the interval never grew.

**Fix.** After a vote, a replica also waits twice as long as its own write took, plus a backoff that doubles with each election without a winner. The backoff
covers a fast candidate with slow voters. Sending the requests before the candidate's own vote is durable would be faster, but recovery finds a lost vote only at the candidate.

**Test.** `test_slow_disks_do_not_livelock_an_election`. **Cost.** After repeated split votes, a retry waits up to 16 election timeouts.
