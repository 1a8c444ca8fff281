# An interrupted demo of 0.3.0 did not resume

Case `upgrade_refuses_stored_demo`, found by an independent check of [the exact default](../decisions/exact-default.md).

**Symptom and cause.** Its directory counted as a different run, because the demo's schedule had changed.

**Fix.** Without a workload, `gpsl simulate` takes the explicit windows of an earlier release's manifest. It has no cost.

**Test.** `test_stored_demo_keeps_its_explicit_windows` in `tests/compatibility/test_stored_schedules.py`.

**Later.** 6ab6c519 changed this code, and removed `test_stored_demo_keeps_its_explicit_windows`.
