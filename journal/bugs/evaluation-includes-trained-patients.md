# `gpsl evaluate` validated on trained patients

Case `evaluate_includes_trained_patients`, found by an independent test of validation.

**Symptom.** A run skipped the 40 validation images of its training patients. The evaluation of its export used all 80, and reported 0.725 instead of 0.45.

**Cause.** An evaluation validates step 0, for which the inherited generation decides. `from_earlier_runs` had its own admission rule, without groups or overlapping indices.

**Fix.** Inheritance and each new listing share `_find_admissible`. An evaluation's summary counts the skips of step 0, so the status agrees with the result.

Rejected: judging step 0 by the evaluation's own listing. That would also skip what its `load_dataset` returns, on which no weights have trained.

**Test.** `test_export_gets_the_result_of_its_run_with_and_without_training_data`.

**Cost.** One more comparison of the training keys for each listing. Not measured.
