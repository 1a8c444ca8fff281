# The event log lacked the loss and the returns of a continued epoch

**Case:** `continued_epoch_missing_from_event_log`, found by an independent test of the operator's tools.

**Cause.** `gpsl.events` described the provisional epoch after the last one, which lacks nothing, and not `ReopenEpoch`, which fixes its members.
It reported a return only for `ReadmitClient`, although the opening of an epoch ends departures too.

**Fix.** The loss is logged for `ReopenEpoch` and not for a provisional opening. A return is logged whenever a command ends a departure.

**Test.** `test_event_log_has_the_return_and_the_loss_of_the_added_epoch`.

**Cost.** Each applied command copies the set of departed clients.
