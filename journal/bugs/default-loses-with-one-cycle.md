# The default lost accuracy on a long run with OneCycleLR

`default_loses_with_one_cycle`, found by an independent, model-run test of training.

- **How it showed:** 0.8 points below plain PyTorch after 117,188 steps.
- **Cause:** The staleness was a share of the run, so a long run got hundreds of steps without feedback, whatever its rate.
- **Fix:** [The learning rate limits the staleness](../decisions/high-adam-rate.md). Two seeds lose 0.75 in 810 rounds, and 0.26 at a staleness of 16. Its rate of 0.005 now means exact training.
- **Test:** `test_rate_limits_the_staleness` in `tests/schedule/test_limits.py`, and `test_peak_of_the_scheduled_rate_limits_the_staleness` in `tests/replica/trainer/test_client_update.py`.
- **Result:** With exact training the case passes, at +0.09 points. It then takes 50 minutes, so it ran from a copy whose only change is a longer timeout.
