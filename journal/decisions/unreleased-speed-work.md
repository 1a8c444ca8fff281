# Work on speed that was not released

After 0.5.0, 368 files changed for speed, features and a few fixes. CI refused them for
[a test that compared CPU times](../bugs/calibration-tests-fail-under-load.md), and the work that followed was for correctness only.
`experiments/unreleased_speed_work/changes.patch` has all of it, with its journal entries and measurements. It applies to e987dbab.
The single commits are lost, so each fix had to be taken out of that one difference.

## Not taken

Native client passes, tiled steps, fewer gateway wake-ups, faster plans and audits, and a faster failover of the row store are speed work.
A replica that votes before it has the old log departs from the recovery rule. Encrypted per-sample results are a feature.

## The defects that it recorded

| Defect | State |
| --- | --- |
| A row request from before the first epoch had the lowest priority | See `early_upload_request_is_starved` in `bugs/`. |
| Two stalls of 76 and 88 s after client restarts | See [its entry](../bugs/restarted-clients-stall-under-load.md). |
