# The commit age hid stalls

Case `commit_age_hides_stall`, found by an independent test of the operator's commands.

**Symptom.** `gpsl_commit_age_seconds` stayed at 0 while an evaluation waited for a client.

**Cause.** That wait counted as idle. In other stalls, each record of waiting times reset the age.

**Fix.** Only a pause, the run's end and the off hours are idle, and such records reset nothing.

**Test.** `test_record_of_waiting_does_not_reset_the_commit_age` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
