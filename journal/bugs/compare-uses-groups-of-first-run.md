# `compare` took the patients only from its first run

Found by reading the code. It has no case.

**Symptom.** If only the second run's Task knew the patients, each image counted as independent, and the interval was too narrow.

**Cause.** `pair_samples` returned the first run's groups.

**Fix.** If the groups differ, both give an interval, and the wider one is reported. A flag in each key was rejected, since stored results lack it.

**Test.** `test_patients_of_either_run_decide_the_interval` in tests/planning/test_comparison.py.

**Cost.** Twice the calls of `compute_metrics` if the groups differ. Not measured.
