# An upgrade destroyed a large client half

Case `upgrade_damages_large_client_half`, found by an independent test of upgrades. It was a regression of [the rate's limit](../decisions/high-adam-rate.md).

**Symptom.** Three commits after an upgrade from 0.3.0 at 90 × 2, the accuracy fell from 0.97 to chance.

**Cause.** The run became exact and lost its integrated update, with Adam's moments. Its planned windows then took a first step of a new Adam at 90 times the rate.

**Fix.** Such a run keeps the integrated update, which equals the optimizer at 1 × 1. If the optimizer no longer counts as plain, its moments do start again,
and each planned window takes one step at the Task's own rate.

**Test.** `tests/compatibility/test_upgraded_update.py`.

**Cost.** The stored run keeps the integrated update's state and time in every step.
