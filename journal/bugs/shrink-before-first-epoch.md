# Reported sample counts lived in the leader's memory

Case: `shrink_before_first_epoch`. Found by an independent test of the sampling.

**Symptom.** A client reported 5,000 samples and restarted with 100 while the first epoch waited for another client. The
run used 1,100 of 6,000 samples and reported no loss.

**Cause.** Holdings rose only when an epoch opened, and a new answer replaced the earlier one.

**Fix.** An answer above a client's holdings commits as `RecordHoldings`. Answers that arrive during one commit share an
entry. The answer of a client with two processes is not recorded, since it may be the wrong one's.

**Cost.** One more commit before an epoch with new samples.

**Test.** `test_list_that_shrinks_before_the_first_epoch_is_a_guarded_loss` in
tests/simulations/cluster/test_epoch_membership.py.
