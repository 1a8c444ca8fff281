# A client half that took the maximum of its log was refused

Case `log_maximum`, a limit of the check for state in the client half. 0.5.0 did not have the bug.

**Symptom.** The check reported that each pass reads the log.

**Cause.** `max`, `min`, `sorted` and `np.std` iterate over the `WriteOnlyValue` that replaces the log, which raises.

**Fix.** Their result is that unknown value too, so an output that depends on it is still refused.

**Rejected.** Letting the value yield one unknown item. A loop that counts its items would then pass.

**Test.** `test_statistic_of_a_log_is_accepted_only_if_no_output_depends_on_it` in tests/client/test_random_layers.py.

**Cost.** None.
