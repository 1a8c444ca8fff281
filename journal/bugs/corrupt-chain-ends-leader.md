# A corrupt chain file ended the leader

Case `corrupt_chain_ends_leader`, found by an independent test of the storage.

**Symptom.** When a client joined, the gateway exited, and with it the replica. With one of three replicas down, the
restart then waited for recovery.

**Cause.** Only a start rebuilt the file.

**Fix.** A gateway reports a corrupt, short, deleted or unreadable chain, and admits and blames no client. The replica
writes a new file from the log in a thread, and the clients join again.

**Test.** tests/end_to_end/test_damaged_chain.py, on real processes.

**Cost.** The uncommitted windows are repeated, and the run's log entries are read once.
