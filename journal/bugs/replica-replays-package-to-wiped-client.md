# A replica could replay a replaced package to a new or wiped client

Found by an independent review of the journal, which had accepted it: "only an expiry would stop that". A client without `signing-time` ran any package that the operator had ever signed.

**Cause.** The only evidence of a later package was on the client's own disk. That overlooked the other replicas.

**Fix.** Each replica's `Admission` has the latest signing time that it has seen start. With `task_source = "signed"`, a package runs once two replicas report its time, and none a later one.

| Option | Result |
| --- | --- |
| A majority confirms | A replica can announce a set of replicas that consists of itself. It has only one certificate, though. |
| Two replicas confirm, as in [unreleased work](../decisions/unreleased-speed-work.md) | A leader can keep one follower outdated, which then confirms. So any later time is a veto now. After a change to one replica, no client with an older bundle could take a package. And each client reported a problem until the followers had applied the start. |
| Every replica confirms | Not built: one dead replica would stop every new run. |

**Cost.** Not measured. A new package waits for one follower to apply the start. A client that reaches only the leader needs an approval for it, and one dishonest replica can block it.

**What remains.** Two dishonest replicas, the only one, or a leader with an outdated follower while no current one answers. Clients of 0.5.0 skip the added field, and stay exposed.

**Failed attempt.** A client that had missed a change to one replica refused every later package, as two independent tests found. It cannot trust that replica's word, so the
operator now signs that the cluster has only one.

**Tests.** tests/client/test_package_confirmations.py, and `test_wiped_client_refuses_the_earlier_package_that_one_replica_announces` in the simulation.
