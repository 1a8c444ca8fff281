# A connected client lost a whole epoch

Case: `failed_trial_drops_connected_client`. Found by an independent test of the sampling.

**Symptom.** A client that had left and was back needed 3 s longer than the others to join the run after a failed trial.
That run used none of its 30,000 samples.

**Cause.** An inventory round awaited a departed client only while it had a session. A new run, a failover and a
reconnection all end sessions.

**Fix.** A round awaits every departed client until it answers or times out, unless this leader knows that it is
offline: it has announced its departure, has been silent for a whole timeout, or its absence was accepted, and it has
had no session since. Silence counts only while the run may train, and the off hours erase that knowledge. The round
after the last epoch, which only lends samples, does not wait. The special wait after `gpsl run continue` is gone. A
client that misses the opening anyway [enters later](../decisions/no-return-after-boundary.md).

`RecordPresence` commits that a departed client has had a session again. A new leader, or the run after a failed trial,
awaits such a client for the whole timeout, and one that was offline before for 30 s.

**Failed attempts.** A full timeout in every round would cost 300 s in each epoch for a clinic that has left. With
presence only in the leader's memory, each failover near an epoch's end still cost that, and two fault tests timed out.

**Cost.** If a departed client stays away, an epoch that ends soon after a failover or a failed trial waits up to 30 s.
After a continuation or the off hours it waits up to `departure_timeout_s`. `gpsl clients drop` avoids both.

**Tests.** `test_new_leader_awaits_a_departed_client_that_is_back` and `test_client_that_has_left_delays_no_epoch` in
tests/simulations/cluster/test_epoch_membership.py.
