# A continuation discarded a run whose trial was open

`continue_discards_run_in_trial`, found by an independent, model-run test of commits.

- **How it showed:** `gpsl run continue --epochs` exited with 0, and the next window abandoned the run.
- **Cause:** Another length failed the trial.
- **Fix:** The command is refused until the verdict, because the trial's steps are unverified before it. A continuation that 0.3.0 has already committed ends the trial, and the run goes on with the ordinary schedule.
- **Test:** `tests/end_to_end/test_trial_verdict.py` and `tests/schedule/test_controller.py`.
