# Task delivery and clinic policies

## Problem

A trial of 0.4.0 as a buyer concluded "not for 900 clinics": every experiment meant copying code to every host, and a clinic had no say in what leaves it.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Archive | tar or zip | Links, modes, times and compression each need a check, and times make the digest differ between equal directories. |
| | A list of paths and sizes, then the bytes | Chosen. Only the paths need a check, and the frames are compressed anyway. |
| Signature | Inside the archive | A client would download up to 1 GiB before it could refuse, and each `[task]` value would need another archive. |
| | In the run's settings, over the digest, `training.task`, `[task]` and the declared row | Chosen. The approval id is the hash of that statement, since an ECDSA signature differs each time. |
| What a sample sends, before the approval | Run the code at the clinic | That is what the approval is meant to prevent. It remains as the explicit `gpsl package check`. |
| | The operator measures and signs it, and the client enforces it | Chosen |
| Where the value limit applies | On each outgoing message | Every new message with rows would need it too. `RowPart` was added on the same day. |
| | In the engine, where layouts are measured and passes end | Chosen |
| Download | Within a session | A session needs the proof of the code, which needs the package. |
| | From the leader before `Join`, through the pacer, by offset | Chosen. Followers would add bandwidth, but only the leader can keep a download from counting towards a timeout. |
| Extracted files | Keep them between processes | The Task may write there, so each start would need a comparison. |
| | Verify the archive and extract it in each process | Chosen |
| A clinic's closed hours | Reset its timers | A timeout longer than a daily period would never expire. |
| | Suspend its timers | Chosen |

## The order of the parts

The real pacer and package server, on the link model of `tests/replica/gateway/test_pacing.py`: 100 MB to 900 clients with 10, 30 and 100 Mbit/s, through 4 gateways.
Each cell has the time over the links' bound, and the longest queueing delay on the leader's link. The election timeout is 400 ms.

| Order | Leader with 1 Gbit/s | With 10 Gbit/s |
| --- | --- | --- |
| One priority for all, the first attempt | 1.03, 464 ms | 1.39, 164 ms |
| Only the pacer's lowest target delay | 1.06, 261 ms | 1.51, 136 ms |
| Only the lowest offset first | 1.00, 416 ms | 1.03, 237 ms |
| Both, chosen | 1.02, 200 ms | 1.04, 134 ms |

`python -m benchmarks.package_delivery` sends the same package over real TLS connections, to 900 clients with 10 to 100 Mbit/s. On 32 quiet cores, three runs took
87.0, 83.9 and 84.1 s from `run start`: 1.05 to 1.09 times the slowest link's 80 s, without an election, and with about 700 CPU seconds. The first announcement came
after 3 to 6 s. One run at a load of 50 took 119 s. Loopback connections bypass the pacer, and the leader's link has no limit.

## Replay of an old package

A replica could announce any package that the operator had ever signed, such as one that was replaced because it sent too much.

| Option | Result |
| --- | --- |
| Sign the run id, and let a client refuse the runs that it has left | A package that ran while the client was offline stays valid. A stale leader's announcement could make a client leave the current run for good. |
| Sign a counter from the leader | The leader could lower it. |
| **Sign the operator's time, raised above that of all known runs** | Chosen. A client keeps the latest time, and refuses an earlier one. The package id omits it, so approvals carry over. |

Runs must then start in the order of their signatures, so a package cannot overtake the queue. A replica can still repeat the latest package, or give an
earlier one to a client with an empty disk. Only an expiry would stop that, we thought. [The other replicas can](../bugs/replica-replays-package-to-wiped-client.md).

## Wrong guesses

- A follower was assumed to have a committed entry's blobs. The deterministic simulation found one, within 25 seeds, that had applied `StartRun` without the package.
  It now repeats `Prepare`, and requests a repair only if the blob is damaged.
- `gpsl reissue` was overlooked at first. A new CA invalidates the signature of a run in progress. Trusting the old one would defeat a reissue after a leak, so `gpsl run sign-task` signs again.
- The first `sign-task` accepted another `[task]` table: the leader compared ids that it had both computed from the run's own table. The command now compares them.
