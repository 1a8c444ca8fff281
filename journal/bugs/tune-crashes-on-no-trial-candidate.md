# Tuning crashed on the candidate without a trial

Case `tune_crashes_on_no_trial_candidate`. Found by an independent test of the operator's tools.

**Symptom.** `gpsl tune` ended with `KeyError: 'window_steps'` and printed no schedule.

**Cause.** The verdict's line took any non-empty settings for an explicit schedule.

**Fix.** It tests for `window_steps`. It has no cost.

**Test.** `test_disabled_trial_stays_disabled_in_rehearsals_and_verdicts` in `tests/planning/test_tune.py`.
