# Accepting only an absence did not exempt missed samples

Case `accepted_absence_keeps_missed_samples`, a lead from a review of the drop guard (promise S19).

**Symptom.** The guard held a departure because of [a returned client's missed samples](guard-forgets-missed-samples.md).
After `gpsl run accept-loss`, those samples still counted, and held the next small loss again.

**Cause.** Only an `AcceptLoss` entry clears them, and only shortfalls or unreadable samples wrote one.

**Fix.** An accepted absence writes it too.

**Tests.** `test_accepted_absence_*` in tests/replica/coordinator/test_operator_requests.py, and
`test_departure_is_held_for_*` in tests/replica/coordinator/test_drop_guard.py.

**Cost.** One more entry.
