# A restored client reported uses that never happened

Case: `restored_client_reports_false_use`. Found by an independent test of the operator's tools.

**Symptom.** After a restore from a backup, `gpsl audit --sample-id` named steps that had not used the sample.

**Cause.** The backup had records of windows in flight, but not their later withdrawal. The leader repeated only a
client's last withdrawal.

**Fix.** The state keeps all of a client's withdrawals, and each session repeats them. That costs about 40 bytes for
each departure or deferral.

**Limit.** A backup that was taken while another client departed can still lack the last revision of a window's
substitutes, and the lookup cannot see that. The full audit can. tests/known_issues/test_record_limits.py has an `xfail`.

**Test.** `test_each_session_repeats_all_withdrawals_of_its_client` in
tests/simulations/cluster/test_epoch_membership.py.
