# A metric of None refused the run

Case `threshold_metric_refused`, found by an independent test of Tasks.

**Symptom.** A search for the best F1 threshold returned None if the first batch had no positive sample, so the seed decided whether the run started.

**Cause.** Only NaN stood for an undefined metric.

**Fix.** None does too.

**Test.** `test_metric_that_is_none_is_omitted`. **Cost.** A metric that is always None is reported as not finite, instead of refused.
