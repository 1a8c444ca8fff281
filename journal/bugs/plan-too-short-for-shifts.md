# `gpsl plan` was too short for clinics in shifts

Case: `plan_ignores_epochs_ahead_limit`, `plan_recommends_too_small_store`. Found by an independent test of `gpsl plan` and `gpsl tune`.

**Symptom.** It predicted 2 shifts for a run of 7, and recommended a store that cost a further shift.

**Cause.** The model lacked two limits of the coordinator: a client runs at most 4 epochs ahead, and memory holds no rows before every client has reported.

**Fix.** The model has both.

**Cost.** It recommends larger stores for shifts.

**Tests.** The last two in tests/planning/test_prefetch_timing.py.
