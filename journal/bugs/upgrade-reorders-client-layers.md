# A split_model run of 0.2.0 could not continue

Case `upgrade_reorders_client_layers`, found by an independent test of training (`upgrade_reorders_parameters
--client`).

**Symptom.** The run paused with "a different client model".

**Cause.** [The order of the layers changed](upgrade-reorders-parameters.md), and with it the fingerprint.

**Fix.** The trainer also reports the fingerprint in 0.2.0's order. If the ledger has that one, the replica prepares the
run again in that order, and announces it to the clients. A fingerprint that ignores the order was rejected: the stored
client-side weights are raw bytes in that order, so layers would have exchanged their weights.

**Test.** tests/compatibility/test_layer_order.py. On real processes, the weights are within 1.2e-7 of 0.2.0's.

**Cost.** Such a run builds its model twice at each start.
