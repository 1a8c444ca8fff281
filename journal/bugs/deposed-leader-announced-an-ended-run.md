# A deposed leader announced an ended run, and clients restarted in a loop

Cases `stale_announcement_restarts_clients` and `full_disk_holds_back_resignation`, found by an independent test of failovers.

**Symptom.** After a takeover from a replica with a stopped process or a full disk, the next run had no step after 75 s. Each client restarted about 10 times.

**Cause.** A gateway announced its last `Leadership` until it got a `Resignation`. A stopped coordinator or consensus process sends none, and a failing chain write holds it back.
A restarted client bound its process to the first announced run, and restarted at the real leader's announcement.

**Fix.** Announcements need a lease of 3 s. The coordinator renews it with each `ObserveClients`, as long as it leads that term and hears from its consensus process. A connection that arrives in between gets its announcement at the next renewal.
No client times out while the consensus process is silent, since it could not rejoin.

**Rejected.** A client could remember the highest term through its restart. That would not help clients of 0.5.0, and terms go back when a cluster is restored from a backup.

**Test.** tests/simulations/cluster/test_stale_announcements.py.

**Cost.** No new message. While one of the leader's gateways is stopped, the others announce nothing either, because the rounds of `ObserveClients` await every gateway. Not measured.
