# Connections took a replica's last descriptors

Case `descriptor_limit_crashes_replica`, found by an independent test of the row store.

**Symptom.** Under `ulimit -n 256`, 300 idle connections to the client port ended the replica with `Too many open files`.
On the peer port they caused disk errors and a step-down.

**Cause.** Every port accepted without a limit. The store then could not open its files, and its report of the damage
imported `numpy.ma`, which needs a descriptor too.

**Fix.** The kernel assigns the lowest free descriptor. The client, peer and metrics ports close an accepted connection whose
descriptor is among the highest 64, so those stay free for files without any count. The report no longer imports anything.

A check in the protocol was not built: with TLS on the peer port, the protocol learns of a connection only after its handshake.

**Test.** tests/replica/test_descriptor_limit.py fills all three ports of a real replica.

**Cost.** A process serves up to 64 fewer connections. Each accept takes a task, which was not measured.
Idle connections still keep new ones out until their handshakes time out, after 60 s. That has an `xfail` test in tests/known_issues/test_review_leads.py.
