# Changes during an inventory round missed the next epoch

Case `corrected_labels_miss_next_epoch`, found by an independent test of the clinics' data.

**Symptom.** While the round waited for another client, a clinic corrected 40 labels and added 8 images. The next epoch had neither.

**Cause.** The leader kept each answer until the round was complete, however long that took.

**Fix.** When the round is complete, the leader repeats the requests whose answers are older than 2 s, or than the retry of a client that had failed. A client loads its dataset again if its labels file has changed, or if it has waited for 10 s and ten times
the load's duration. Further confirmations need answers older than the recheck interval, and an epoch has at most three.

**Failed attempt.** With only the age of 2 s, the case failed in 1 of 12 runs: the other client's retry can come sooner.

**Rejected.** A notice from the client at its next heartbeat: it can arrive after the last answer has opened the epoch.

**Cost.** Not measured. One more exchange in a round that takes over 2 s, and one appended field. A client of 0.5.0 repeats its answer. Inventories that are recorded ahead for stored rows are not confirmed.

**Test.** tests/client/test_waiting_samples.py and tests/simulations/cluster/test_waiting_samples.py.
