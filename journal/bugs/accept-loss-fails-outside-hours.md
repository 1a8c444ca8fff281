# The drop guard's hold was hidden outside the hours

Case: `accept_loss_fails_outside_hours`. Found by the independent history check.

**Symptom.** A nightly run was held every night, and `accept-loss` was refused by day.

**Cause.** Each tick outside the hours cleared the hold.

**Fix.** It stays until one of its clients connects or departs. A hold for a shorter list or unreadable samples, which the first fix missed, stays until the hours begin. A leader that is elected outside the hours still shows it only from the next period on.

**Cost.** None.

**Test.** `test_hold_lasts_through_the_off_hours_until_its_client_is_back` in tests/replica/coordinator/test_presence_across_runs.py.
