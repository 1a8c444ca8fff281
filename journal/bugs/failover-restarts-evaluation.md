# A failover restarts an evaluation (open)

Found by a review of the waits. Each clinic whose validation rows are not stored must answer again. No result is wrong.

**Cause.** The outputs that the metrics pool are only in the leader's trainer.

**No fix was attempted.** It needs a new feature: replicating each client's outputs and labels, which have no size limit and fall under the clinics' storage policies. A row store already does that for the rows.

**Test.** `test_failover_keeps_the_replies_of_an_evaluation`, marked `xfail`.
