# A client skips missed commits with a Merkle proof

**Problem.** Thirty epochs at one commit a step are 3.5 million links of 112 bytes, or 394 MB. On generated ledgers, release 0.4.0 showed:

| Event | Cost | Cause |
| --- | --- | --- |
| A replaced clinic on 10 Mbit/s | Training waits for 322 s | It downloads every link before its first request. |
| 16 new clinics | 9 GiB at the leader, and no commit for 52 s | A gateway reads, hashes and queues the chain for each. |
| A failover while a wiped replica replays 1.2 million steps | 53 s | That replica has the whole log, so it wins. |
| A restart with 20 checkpoints of 134 MB | 2,689 MB read | Every blob is hashed. |
| A client's restart at a sealed window, after 1.2 million steps | 1,544 MiB instead of 393 | It decodes all of its records. |
| The evidence of 900 clinics | 434 GB, estimated | 354 GB are copies of one chain. |

## The proof

| Option | Verdict |
| --- | --- |
| Replace the hash chain with a Merkle log of single links | Not built. It doubles the hashes of every client at every step, and stored chains would need a second verifier. |
| Put a skip list or a root inside the links | Not built. It is the only option whose newest link itself proves the old ones. But 0.4.0's links lack it, so an absent client could not serve after an upgrade until a commit that needs that client. |
| No proof: repeat the client's last link, send the newest ones, and check the gap later | Not built. A client could not check old weights, nor a page of history before it records it. |
| **A tree beside the chain, over every 256th chain hash** | Chosen. Links do not change, so a stored run gets its tree from the replay. A step adds no hash. |

A chain hash covers all earlier links, so one leaf stands for its block. Blocks of 256 keep a join under 175 kB, and the leaves at
440 kB after 3.5 million steps. They are in the replicated state: a file of tree nodes would need its own repair, and the state lets
a gateway check a chain file that the start no longer reads. So the snapshot does grow, by one bit a step.

No link is signed. A leader that lies can invent an extension of a client's chain, as it could before. It can also put the client's
leaves and a fork's into one tree. The client then serves until its history reaches the fork, and the audit rejects its head.

Requests for history are paced twice: a page each 10 ms at a gateway, and four idle page times at a client. By arithmetic, one client on
10 Mbit/s needs 26 minutes plus its round trips, and 100 at one gateway need 2 hours. Sending 460 kB with each heartbeat needs no timer,
but with 100 such clients it would delay about half of all steps.

**Defects that the tests found.**

- The root of RFC 6962 does not bind the tree's size. A proof whose block count was altered by one verified. The root now includes the count.
- A gateway remembered its inclusion proofs across the sessions of one connection. After a continuation, the client had a new worker and refused
  correct weights. It recovered by reconnecting, so the simulation saw this only once it failed on any refusal of a correct leader.
- The audit missed a fork between two clients beyond the ledger's end if the first had only a summary there.

Short blocks in all simulations changed the message order of every seed, and three seeded tests with it. They have their own test instead.

## The evidence

The **wrong guess** was that compacting the chains reaches a fifth. A record of the reference has 152 bytes late in the run, so 167 records a step
are 89.5 GB, and 20.3% of the whole. `omit_defaults` saved no byte. A record now has 16 bytes of the weights digest. That gives a
computed 81 GB, or 18.7% of 434. Dropping the repeated digest of the sample list would save more, but a record could then not be read alone.

## Elections and restarts

A replica with more than 4,096 unapplied entries is not ready, and so campaigns one election timeout later. That alone is not enough: it may
have the only complete log. Forbidding its campaign would then block the cluster, so it wins and hands over.

Until it has recovered and is within 4,096 entries of the commit index, a replica neither admits nor refuses an unknown certificate. It used to
tell a client that had registered later that it was "revoked or not registered". A connection that it has admitted still ends at its revocation.

**A miss that safety requires.** With three replicas, a failover waits while a wiped one is still fetching the log. That is two faults at once:
the leader is dead, and a second disk is empty. Only one copy of the history is left, and it may lack entries that the other two had committed.

| Option | Verdict |
| --- | --- |
| The wiped replica votes at once | Unsafe. It may have acknowledged an entry that the survivor lacks, or voted in this term. |
| It votes after its poll, by the polled log position, and fetches later | The election is then safe, but a commit needs two durable copies. So it gains nothing without the next option. |
| It takes the leader's snapshot and the log's tail, acknowledges new entries, and fetches the old ones in the background | Not built. Steps would commit while the ledger, which is the audit's evidence and is never compacted, has one live copy. The log, its repair and the content check would all need gaps. A leader that died before the poll would still block it. |
| A faster transfer | Cannot reach 2 s: the log of 3.5 million steps has 4 GB, or 33 s at 1 Gbit/s. A larger batch would also block the coordinator's event loop for longer. |

Five replicas avoid the wait: the other three are a majority.

A blob of 1 MiB or more gets its name only when it is verified and durable. The start reads the newest two, and the others follow, one in
10 election timeouts. The restart above then read 407 MB. Smaller blobs can be torn, so the start still reads all of them.

For a sealed window, a client reads its record files backwards, and finds a record's start by its checksum. Its peak was 382 MiB, as at any start.
Rotating the files would have been simpler, but the audit takes the end of a file for a restart.

**What still grows with the steps:** the log's transfer to a wiped replica, a single replica's verification of its log, the rebuild of a damaged
chain file, and the one replay after an upgrade.
