# A slow leader resigned without a successor

**Case:** `slow_leader_without_successor`, found by an independent test of the consensus. Elections repeated every 1 to 2 s, and nothing trained.

**Cause.** A slow disk began a transfer even if no follower was ready. Each winner then handed back, but the slow replica's vote took longer to store than its head start.

**Fix.** A transfer needs a ready successor. A replica that grants the successor's pre-vote waits for its vote request.

**Test.** `test_only_ready_replica_leads_although_its_disk_is_slow`. **Cost.** If the successor dies during that write, the election takes 16 election timeouts.
