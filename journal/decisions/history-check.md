# The history check of 0.5.0

## Problem

The deterministic simulations replace the Task, the sockets and the disks, and share their authors' assumptions. Prefetch, Task delivery and the
run queue needed a check on real processes, written from the documents and not from the code.

## Method

3 or 5 replicas and 10 to 13 clients run in a network namespace, under random faults and operator commands. Each activation names its sample and
its weights, and a buffer of the server half chains all batches, so an export identifies its own history. The checker decodes the ledger as plain
MessagePack, and repeats the training of SGD runs in float64. Its only import from gpsl is `iterate_batches`. The harness is not in this repository:
it needs root, and does not meet the project's standards.

It has the rules for [P1 to P6](../../docs/reference/guarantees.md) of earlier releases, and these:

| Promise | What is done | What is checked |
| --- | --- | --- |
| A store changes no bit | Flipped bytes, deleted and truncated files, a full file system, a plain file as the directory, lost disks | The weights equal those of an undisturbed run without a store |
| No two clients need to be online together | Three shifts that never overlap, from the start | Equal weights, complete evaluations, no departure |
| A failover needs no client | All clients are killed, and the leader loses its disk | 70 more steps commit |
| Stored rows are encrypted, bounded and deleted | The stores are read during and after a run | No known plaintext, the budget holds, and nothing remains |
| A removed client's rows are deleted | A drop, a revocation or a leave, during a pause | Its files vanish on every replica. Each row that trains later was computed later. |
| A deleted or relabelled sample counts | Both, during a pause | No later step has the sample, or its old label |
| A clinic's policy holds | Approvals at random times, `"local"`, off hours, `allows_row_storage = false` | No import before the approval, no pass or timeout outside the hours, no file on disk |
| A run uses its own package | One module name with other content in each run, damaged archives | Every host's code and file digest, `run files` and `export` |
| The queue survives failovers | A fault beside each command, and at the end of the earlier run | Order, one start, none before the final evaluation, none of a deleted run |
| `run compare` and `evaluate` | After each queued run, with a fault | Their losses equal the checker's, to 2e-5 |
| `audit --sample-id` | After each run with ids | Each stated range has a use, and each use is covered |
| Long chains | 9,000 commits, of which clients miss about 1,700 at a time | Every client's chain, compacted or not, is a prefix of the ledger's |

Planted errors change one fact of a recorded history, and the rule for that fact must report it.

## Result on the final source

`src/` is the same in 0a2a00e5 and 4a5c4569. The machine had 32 cores, and a load of 35 to 105, so the run took 21 minutes.

| Check | Extent | Result |
| --- | --- | --- |
| Histories, 3 and 5 replicas | 14 runs, of which 2 are undisturbed references. 297 faults, 57 failovers, 642,232 rows, 98 shifts, 3 delivered and 3 queued runs, 2 chains of about 9,000 commits. | **It printed FAIL, for one z-score of 7.7**, which was the checker's error (below). The corrected checker finds no violation in the same 14 histories. |
| Planted errors | 53, of which 27 are for the new promises | All are reported. One needed another history than planned, which had no removal of a stored client. |
| Cluster simulation | Seeds 382000000:382000800 | No violation |
| With `--prefetch` | Seeds 380000000:380001000 | **One flag, 380000717**, a false alarm (below) |
| Consensus simulation | Seeds 381000000:381000300 | No violation |
| The reproduction scripts of earlier bugs | 147. Three compare two default runs of one cluster, which [now differ](second-sum-in-repeated-run.md), so their copies set `sample_order_seed`. | 144 passed in one run. Three hit their own time limits at a load of 50 to 105, and passed when they ran again at 17 to 42. |

**The z-score.** The harness had removed 868 of a client's 1,171 samples in mid-epoch, so that client's rows lay early in it. The rank-sum test counted them.
Among the samples that were never removed, the largest score of a client or class is 3.1, and `gpsl audit` passed P5. The test now omits removed samples. It still
detects the planted skew, and its 1,199 scores have a mean square of 0.97. Two further runs with fresh seeds, one of them with such removals, then passed.
Nobody else has reviewed that correction.

**Seed 380000717.** A sample of a sealed window was deleted at 8.88 s and restored at 9.74 s. The status at 10.03 s still said that it was unreadable.
`Simulation._check_sealed_loss` required a sample that is unreadable at that moment, although the leader learns of the restoration only at its next retry.
It now requires that a client has reported an unreadable sample, and either still has one, or has reported or been disturbed within the timeout.
`test_seals.py` shows that a leader that never retries is still detected.

## Defects that it found

All are fixed.

| Symptom | Cause |
| --- | --- |
| `audit --sample-id` omitted every use in a frozen run. | It read no upload records. |
| It reported a use of a sample that had been dropped. | A client was revoked, added again, and lost the rest of an epoch that it had uploaded under its earlier list digest. |
| Healthy clients departed with their readable samples, or the run hung. | [A lasting burst in a frozen run](../bugs/lasting-burst-in-frozen-run.md). The simulation had only shorter ones. |
| The status gave an ETA of 8 s with 100 s left. This was seen beside the check. | It ignored the upload rate. |

## Reports that were the harness's own

| Report | Cause | Change |
| --- | --- | --- |
| A run in shifts hung at an epoch's end. | A client without ids and with 7,820 samples needed 6 s for its inventory, and begins it again after a restart. The shifts had 3 to 6 s. | Shifts grow while nothing commits, and the final run has ids. |
| An epoch opened without a healthy client. | The harness had run `accept-loss`, which named that client. | The first epoch may lack such a client. |
| A healthy client timed out after 4 s, at a load of 60 on 32 cores. | It waited 1.8 to 2.6 s of those for a core, and the dataset read two files for each sample. This cause is inferred, not proven. | The dataset caches them. The limits are unchanged. |
| A deleted sample trained 21 s after its deletion. | Without `get_sample_versions`, a recheck takes ten times the loading time, as documented. | Such datasets change only at a small client, and get 21 s instead of 9. |
| A queued run started before step 40 of the earlier one. | That run had only 13 steps. | The checker reads its length from the ledger. |
| Finished client layers had a backward phase. | A new client had lengthened the run, so they [train in their share of the added steps](../bugs/admission-skips-client-training.md). | The checker models that. |

## Not covered

- A slow store disk, and the part of a store that is in memory. The simulation has both.
- A replica that lies. Only the clients' copies of a package are damaged.
- More than 13 clients, and separate machines.
- Runs with membership events use `departure_timeout_s = 4`.
