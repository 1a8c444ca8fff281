# A slow restart cost a checkpoint its evaluation

Case `slow_restart_misses_evaluation`, a lead from a review of the evaluation's timeouts.

**Symptom.** The clients came back 55 s after the leader, well within `departure_timeout_s`. The newest checkpoint got a
partial result without any client, and was never evaluated again.

**Cause.** An evaluation that training does not wait for gave up on disconnected clients after 45 s.

**Fix.** That limit now applies only to a finished run, whose clients may have been shut down, and to departed clients.
Others get `departure_timeout_s`, as in training.

**Test.** `test_only_a_disconnected_client_*` in tests/replica/coordinator/test_evaluation.py. Its predecessor expected the 45 s in an
unfinished run, and now expects them in a finished one.

**Cost.** With deferral, an absent client can delay the next evaluation by up to `departure_timeout_s`.
