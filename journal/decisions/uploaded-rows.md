# A client's side of prefetch

## The problem

With prefetch, a client sends a row hours before its step, and never hears which step uses it. Four things relied on the
request that named a window: the random state of a row, the audit's evidence, the withdrawal of a deleted file, and a
clinic's answer to "was this image trained on?".

## Who knows the chunks

| Option | Result |
| --- | --- |
| The replicas request whole chunks | The first proposal. The smallest store then holds one chunk for each client: 225 MiB for 900 clients at 256 KiB. A head sample uploads a whole chunk, which after the last epoch is never trained on. |
| The replicas request ranges of ranks, and the client computes whole chunks | Chosen. Only requested rows leave the clinic. The client keeps the rest of its last chunk for the next request. |

The kept rows expire after 10 s, or after 20 times the chunk's duration. Without that, a small clinic could send a row
long after its file was deleted. The factor limits the repeated work to 5% of the time.

## The audit

A record used to name its window and offsets. Now the leader joins slots with rows, so correct client records would hide a
store that returns a wrong or repeated row. Each stored row therefore keeps its sample index, and the commit has a checksum
of the indices that were read. The audit recomputes it from the clients' records.

The first version imported the sampler's permutation and checksum. The test that keeps the audit independent rejected
that. The audit now finds a head's ranks by counting sort keys, which needs no sort.

A weights digest cannot say which rows are equal, because a moving average changes it with every commit. The audit
requires that the client layers have not trained between the upload's version and the window's. The store at first
compared the weights alone. An update that changes no weight would then have made an honest run unverifiable, so the
store's key has the last trained version too.

## Rechecks

| Option | Result |
| --- | --- |
| The client rechecks what its records list | A client with a lost disk would recheck nothing, and it cannot tell which rows have trained. |
| The leader keeps a checksum for each chunk | Its memory would grow with the store, and the replicas know no chunks. |
| The leader names the stored ranges, and the client keeps the checksums | Chosen. An unknown chunk counts as changed. |

- The deletion is a ledger entry. Otherwise a follower's copy would bring a withdrawn row back after a failover.
- "The latest upload is current" is wrong for the same reason: a replica may hold an earlier one. A chunk with two states
  counts as changed.
- Loading every sample again would take 5.6 hours for 400,000 images at an assumed 50 ms each. `get_sample_versions` replaces
  the load by one `stat` call.
- A recheck at the lowest priority never runs while a client uploads. One at the highest delays the first commit after a
  failover. It runs last, unless the previous one has not finished.

## Trained or uploaded

Sending each client its slots would give the exact step, but the leader would need the slots of all steps that an offline
client has missed. The leader sends the client's position instead, and the positions that its absences have dropped. The
answer is an interval of steps.

The deterministic simulation checks each such report against the samples that were really used. It failed in about 40% of the
seeds while windows without a backward phase still had substitutes, since a substitute lies beyond the position. Those
windows now skip a void slot.
