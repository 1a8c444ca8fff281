# The drop guard's hold was hidden outside the hours

Case: `accept_loss_fails_outside_hours`. Found by the independent history check.

**Symptom.** A nightly run was held every night, and `accept-loss` was refused by day.

**Cause.** Each tick outside the hours cleared the hold.

**Fix.** It stays until one of its clients connects or departs. A hold for a shorter list or unreadable samples, which the first fix missed, stays until the hours begin. Outside the hours, `RecordTimers` has the held absent clients, so a leader that is elected then shows their hold too.

**Open.** Such a leader shows a hold for a shorter list or unreadable samples only from the next period on, because those reports are not in the ledger. `test_leader_that_is_elected_outside_the_hours_shows_the_hold_of_an_opening` is marked `xfail`.

**Cost.** One field in `RecordTimers`, and two entries for each period with a hold.

**Test.** `test_hold_lasts_through_the_off_hours_until_its_client_is_back` in tests/replica/coordinator/test_presence_across_runs.py, and `test_leader_that_is_elected_outside_the_hours_shows_the_hold_of_an_absent_client`.
