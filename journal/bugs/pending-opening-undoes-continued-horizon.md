# A pending opening replaced a continuation's horizon

Case `pending_opening_undoes_continued_horizon`, found by an independent check of [the longer horizon](return-keeps-short-horizon.md).

**Symptom.** After a pause in the boundary step at which a client entered, `gpsl run continue --epochs 4` left a horizon of 51 for 112 steps.

**Cause.** The opening's horizon applies at that step's commit, and was computed for the former limits.

**Fix.** A continuation with other limits replaces it. It has no cost.

**Test.** `test_new_limits_replace_the_horizon_of_a_pending_opening` in `tests/end_to_end/test_admitted_horizon.py`.
