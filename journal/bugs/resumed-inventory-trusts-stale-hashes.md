# A resumed inventory used the hashes of replaced rows

Cases: `resumed_inventory_validates_trained_samples` and `resumed_inventory_drops_client_after_state_loss`. Found by an independent test of the resumable inventory. No release has this bug. A row changed while the client was stopped during its inventory. The client then validated on trained samples, or failed its order proof after a state loss.

**Cause.** Stored hashes were accepted after a comparison of 25 rows.

**Fix.** The first attempt of a request stores only a marker, so the attempt after one interruption loads every row.

**A second form.** A row that changed during a later interruption kept its old hash (`twice_interrupted_inventory_validates_trained_samples`). Hashing all rows again would bring back the run that never starts.
The use log has the input of every row that training has loaded, so an evaluation now also skips the logged inputs that no inventory has listed. It reads the run's logs once, at 29 bytes a sample.

**Limit.** `has_fixed_order` disables that log (`xfail` in tests/known_issues/test_record_limits.py). A row that changes back is forgotten with the log, two epochs later.

**Cost.** The loads of the first attempt are repeated, so a client with short shifts needs one more. The time was not measured.

**Test.** tests/client/test_interrupted_inventory.py.
