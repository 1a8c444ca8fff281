# The ledger showed a sample's largest input to within 9%

**Case:** `margin_entries_reveal_largest_input`, found by an independent test of the fixes of waits. Inputs of 60 and 88 under a limit of 100 left one and three `ReduceLimitMargin` entries. No release had this bug.

**Cause.** The leader tried five limits in turn, and the client answered each.

**Fix.** One entry removes the whole margin, so the client answers only the two limits that it answered in 0.5.0. The privacy officer's guide lists that.

**Test.** `test_client_whose_inputs_are_just_below_the_limit_uploads_later_epochs`.
**Cost**, not measured: any decrease of the median makes such a client upload again.
