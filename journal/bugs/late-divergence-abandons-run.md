# A late divergence discarded the whole run

`late_divergence_abandons_run`, found by an independent, model-run test of commits.

- **How it showed:** One non-finite loss at 90% of a run started a new run at step 1.
- **Cause:** The trainer tested whether the run had a trial, not whether the trial was open.
- **Fix:** It tests the latter. The server half runs ahead, so during a trial the error also waits for the updates of the earlier windows. Otherwise timing would decide whether the verdict came first.
- **Test:** `tests/training/test_trial_divergence.py`.
