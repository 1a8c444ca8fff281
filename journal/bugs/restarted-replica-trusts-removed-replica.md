# A restarted replica served a removed one

**Case:** `restarted_replica_trusts_removed_replica`, found by an independent test of the security. Until its consensus process had read the log, a replica answered a removed replica's `ReadBlocks`.

**Cause.** The coordinator gave its gateways the bundle's set of replicas at the start. The same set decided which signed revocations counted.

**Fix.** The gateways get no set until the replica has recovered, which also covers a wiped or restored disk. Until then they serve no replica, and keep the peers' revocation lists for later.

The peer port must accept the bundle's replicas until it has a later set, since they may be the only source of the log. So [the bundle keeps each removal](wiped-replica-accepts-removed-replica.md).

**Test.** `tests/replica/gateway/test_replica_authority.py`.

**Cost.** A recovering replica tells clients no addresses, takes no copy of stored rows, and applies the revocations of other hosts only afterwards. It opens no session in that time.
