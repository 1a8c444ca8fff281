# The only ready replica did not always win a handover

**Found** by `test_only_ready_replica_leads_although_its_disk_is_slow`, when further disk writes shifted its random numbers. Release 0.5.0 fails it on 8 of 40 seeds: two replicas with another build took turns without end.

**Cause.** A handover waited 2.5 election timeouts for the successor's log, and its writes took 3. Each other winner then appended one more entry.

**Fix.** A leader that cannot work waits 16 election timeouts longer if the successor is the only ready follower. All 40 seeds pass.

**Test.** The same test, at 8 start times. **Cost (not measured).** Such a leader accepts no proposal for that long, if its successor answers but never catches up.
