# A clinic with inputs above half of the limit was needed in each epoch

No case. It was a known cost of the margin on the limits of later epochs.

**Cause.** Rows of a later epoch are checked against half of the current limit, so that they survive a decrease of the median. Rows above that waited until their epoch opened.

**Fix.** When such an upload fails, `ReduceLimitMargin` removes that client's margin.
A limit from the reported magnitude does not work, because a client rounds that up to a power of ten.

**Test.** `test_client_whose_inputs_are_just_below_the_limit_uploads_later_epochs`.
**Cost**, not measured: one entry and one heartbeat interval for such a client. Any decrease of the median makes it upload again. The first epoch keeps its provisional limit.
Four smaller steps [revealed its largest input](margin-entries-reveal-largest-input.md).
