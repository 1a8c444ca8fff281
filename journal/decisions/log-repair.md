# Repairing a log without discarding intact records

## Problem

A replica cut its log at the first invalid record at start, and relied on recovery to fetch the rest. That is safe for a
minority. With one flipped bit in a different record on each of 3 replicas, all three cut: step 962 became 890, although
every record had two good copies, and the clients rightly refused to continue. The start had a second such rule: an
uncommitted entry with a corrupt blob was cut too, with everything behind it.

## Options

Only the last one was built; the others were rejected by reasoning.

- **Never cut; always wait for a repair.** A power loss tears a batch, and the sectors of a batch reach the disk in any
  order. That also leaves intact records behind an invalid one, and no peer may ever have had them.
- **Identifiers apart from the records**, as in the FAST 2018 paper. They name a corrupt entry exactly, but need a new
  format and a second write in each commit.
- **Holes inside `ReplicatedLog`.** Every rule of Raft would meet entries without a term, and the blob collector entries
  without references.
- **A phase before Raft** (`consensus/startup.py`). It fills gaps on disk and then loads again. Raft and the format are
  unchanged. The phase answers no recovery poll, so no peer recovers onto a shorter log meanwhile. Loading became a
  retried disk job on the way, which also covers a start on a full disk.

Without identifiers, a peer's copy is identified by the Log Matching property: the peer must have an entry, at or after
the gap, with the term of one of the records behind it.

## What remains ambiguous

The only record behind the gap starts a new term, and the one peer that had that term has lost exactly that record. Its
copy of the gap's entry then cannot be identified. Both records have a single copy left in that case. The record behind
the gap is a leader's empty first entry, and it is discarded unless it is known to be committed.

## Failures

- The first version asked for the first index after the checkpoint. Seed 281 corrupted the checkpoint's own record and
  the next one. The offset of the second is unknown without the first, so the repair repeated for ever. A request now
  starts at the first invalid record.
- The old repair rewrote a whole batch from the corrupt record on. A torn repair could have damaged intact records, so it
  now writes the invalid ones only.
- A search for the next valid checksum can land inside a payload that contains a record. The corrupt header's length is
  tried first, which is right unless the header itself is hit.
- A timeout alone used to discard an entry without its blob. A replica that started 4 s before its peers would have lost
  it. Every peer must now answer that it lacks the blob.

## Evidence

Seeds 200 to 4,999 of `tests.deterministic` pass with the new fault, which corrupts up to 3 committed records on every
replica, usually with a power loss of all.

With real processes, the same three bit flips (length, checksum, payload) after a kill of all replicas kept step 361
and the audit passed. On a 4 MiB tmpfs without free blocks or inodes, a replica waited at its first start, stepped down in
mid-run, restarted while still full, and caught up once space was freed.
