# An extensible client protocol

## Problem

900 clinics cannot upgrade at the same moment, and a review of 0.4.0 found that they had to:

- `Announcement` held `RunSettings`, which forbids unknown keys. Any new setting, even a server-side one, made an old client close the connection.
- Masks were derived from the re-encoded `WindowSpec` and `GradientFormat`. An appended field decoded well, and gave old and new clients masks that do not cancel.
- The class name was the tag, and an unknown tag closed the connection.
- The gateway, the leader, the client and the operator each branched on the text of an English message.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Tags | Integers | They save about 12 bytes a frame. Rejected: a client of 0.4.0 could no longer read its refusal, nor a replica its `Hello`. |
| | The former class names, stated explicitly | Chosen |
| Unknown messages | Read the tag first, then decode | A second decoder call for each of the 837 client frames of a step |
| | Decode as before, and read the tag only after a failure | Chosen. A union opts in by including `UnknownMessage`, so the channels inside a replica stay strict. |
| Settings | A struct with only the client's settings | Rejected: a Task reads the whole `[training]` table on both sides, and each setting would be declared twice. |
| | Send all, and drop unknown keys and values | Chosen. The author of a setting that clients must obey has to raise the run's version, and no test can notice an omission. |
| Version | One for each connection | Rejected: masks join clients to each other. |
| | One for each run, the lowest that its settings allow | Chosen |
| A client that is too old | `run start` fails | Rejected: one clinic would block all, on the evidence of a connection that may be stale. |
| | It is named, and absent under the drop guard | Chosen |
| Shared values (`Allocation`, `Layout`, `Withdrawal`, `ReplicaSet`) | Copies in `protocol/`, with converters | Rejected: each has methods that both sides use. |
| | One definition, pinned by the golden frames | Chosen. An import contract lists the modules that the client's messages may take them from. |

Operators still upgrade with the replicas. Their replies hold the ledger's structs, and one team owns those hosts.

## Evidence

`tests/deployment/test_mixed_fleet.py` edits a copy of the source into a next release, with five appended fields, two settings and a message in each direction.
Its replicas train with one old and one new client through a leader kill, and reach the same bytes as with two new clients.

The golden frames are generated from the schemas, with a different value in each field and the field names beside them. Bytes alone would pass a swap of two integer fields.

## A regression

Ignoring unknown tags also ignored an operator's request on a client's certificate. It had no effect, but its sender waited for ever. The gateway now refuses the operator's tags.

## Left over

`gpsl run wait` still recognizes a client with other Task code by the text of its problem, and the operator classifies msgspec's errors by their text.
