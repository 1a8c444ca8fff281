# Work on speed that was not released

After 0.5.0, 368 files changed for speed, features and a few fixes. CI refused them for
[a test that compared CPU times](../bugs/calibration-tests-fail-under-load.md), and the work that followed was for correctness only.
`experiments/unreleased_speed_work/changes.patch` of commit e5df9183 has all of it, with its journal entries and measurements. It applies to e987dbab.
The single commits are lost, so each fix had to be taken out of that one difference.

## What its parts gain

Measured for 0.7.0: e987dbab without and with the patch, three times in turn on 32 idle Zen 3 cores. The parts run in different kinds of process, so each row is the CPU time of one part, in median ms a step.
Both workloads are `workloads/lan.toml`, which has no delays. The stale one has 900 clients at 128 × 4. Only one of its patched runs was long enough for CPU times.

| Part | Stale windows | Exact steps, 16 clients | Decision |
| --- | --- | --- | --- |
| Clients: native dense passes, a shorter path, one sync | 15.3 → 10.4 | 32.6 → 22.5 | Not taken |
| Gateways: native copies, fewer wake-ups | 3.6 → 2.1 | 8.2 → 7.9 | Not taken |
| Coordinators: grouped results, native slot numbers | 0.39 → 0.27 | 7.0 → 6.6 | Not taken |
| Consensus: its own TLS stream | 0.24 → 0.21 | 13.1 → 12.8 | Not taken |
| The trainer: a deferred client-side step, inline replies | | 7.9 → 6.8 | Not taken |
| The trainer: tiles, longer bursts, a wider Adam loop | 0.90 → 1.25 | | [Rebuilt](native-bursts.md#each-change-by-itself), which has each one's time |
| Steps a second, all parts | 1,140 → 1,381 | 35.8 → 47.4 | |

The first five matter only without delays. In the reference, removing all of their overhead is worth a modelled 2 to 3%, and on wide-area links an exact step takes over 200 ms.
Most of the clients' gain also needs a client half of only `Linear` and `ReLU` layers. The patch's faster plans and audits were not measured. It no longer applied to any release, and was deleted.

## Not taken for 0.6.0

Native client passes, tiled steps, fewer gateway wake-ups, faster plans and audits, and a faster failover of the row store are speed work.
A replica that votes before it has the old log departs from the recovery rule. Encrypted per-sample results are a feature.

## The defects that it recorded

| Defect | State |
| --- | --- |
| `gpsl evaluate` ended the previous run's continuation | [Fixed](../bugs/evaluation-ends-continuation.md) |
| A later training run, also from the queue, ends it too | **Open.** It needs the state of every kept run, which is a feature. The export remains. |
| A run that an error has paused holds the queue | **Open.** It loses nothing, and `gpsl run stop` releases the queue. Passing it automatically is a feature. |
| Stored validation rows were never rechecked | [Fixed](../bugs/stored-validation-rows-are-never-rechecked.md) |
| A replica could replay a package to a new or wiped client | [Fixed](../bugs/replica-replays-package-to-wiped-client.md), within the limits named there |
| A clinic that forbade storage later kept its per-sample results | [Fixed](../bugs/stricter-policy-keeps-sample-results.md) |
| Per-sample results are not encrypted | **Open**, a feature |
| A new attempt deleted the stored rows of its uncommitted windows | [Fixed](../bugs/new-attempt-deletes-stored-rows.md) |
| A row request from before the first epoch had the lowest priority | [Fixed](../bugs/early-upload-request-was-starved.md) |
| An evaluation failed its audit | [Fixed](../bugs/audit-of-evaluation-is-unverified.md) |
| After a power loss, the audit could take the zeros at a chain's end for a fork | [Fixed](../bugs/audit-trusts-damaged-chains.md). Not tested with a real power loss. |
| `gpsl plan` gave a small client no traffic | [Fixed](../bugs/plan-gives-small-client-no-traffic.md) |
| The simulation's false alarm at seed 380000717 | [Fixed](history-check.md) |
| Two stalls of 76 and 88 s after client restarts | **Open**, [not reproduced](../bugs/restarted-clients-stall-under-load.md) |
| With prefetch, the plan starts stalls too late, omits short ones while the store is empty, keeps the trainer's contended rate, and ignores leader faults. Its bound can exceed a real run. | **Open.** These change the timing model, and its forecasts were not measured again. The omitted stalls have an `xfail` test in tests/known_issues/test_review_leads.py. |
| With a store and trainable client layers, hours that never overlap pause the run instead of refusing its start | **Open.** The pause names the cause within seconds. |
| A failover takes minutes while one of three replicas refills an empty disk | [Fixed](log-backfill.md) |
| A failover with a large store takes 6 to 25 s, because the follower without the rows can win | **Open**, speed |
| The backup's reads delay pings, so the pacer throttles uploads to a third on a fast link | **Open**, speed |
| With the pacer and saturated gateways, training waited up to 8 s for rows | **Open**, speed. The branch had no fix either. |
| Without ids or `is_held_out`, hashing 7.5 million inputs takes over 134 s before each epoch | **Open.** The branch's remedy relies on spot checks. |
| The sample lookup took the trailer of links for damage, and the simulation excused a client that awaited a confirmation | Only in the branch, which fixed both |
