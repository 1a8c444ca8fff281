# The default lost a point on a small data set with many epochs

`default_loses_on_small_dataset`, found by an independent, model-run test of training.

- **How it showed:** 1.2 points below exact training after 30 epochs.
- **Cause:** The staleness was a share of the run, so a long run got hundreds of steps without feedback, whatever its rate.
- **Fix:** [The learning rate limits the staleness](../decisions/high-adam-rate.md). Without the rate gain it still lost 1.02 ± 0.12 in 160 rounds, and 0.39 ± 0.12 in 470. At a staleness of 16 it gains 0.09 ± 0.16, in 970 rounds.
- **Test:** `test_rate_limits_the_staleness` in `tests/schedule/test_limits.py`, and `test_peak_of_the_scheduled_rate_limits_the_staleness` in `tests/replica/trainer/test_client_update.py`.
