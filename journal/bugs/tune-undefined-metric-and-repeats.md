# `gpsl tune` crashed on an undefined metric, and repeated samples silently

Case: `tune_crashes_on_undefined_metric`, `tune_repeats_samples_without_warning`. Found by an independent test of `gpsl plan` and `gpsl tune`.

**Causes.** A metric that was not finite in exact training was read without a default. The rehearsal data was counted only with `--data-dir`.

**Fix.** The candidate fails with "is not finite". The datasets are always counted.

**Cost.** One more load of the datasets without `--data-dir`. Not measured.

**Tests.** The last in tests/planning/test_search.py, and `test_repeated_samples_are_counted_without_a_data_directory`.
