# A client half with squeeze() dropped a small client

Case `squeeze_drops_small_client`, found by independent tests of training and of the clients
(`client_squeeze_drops_small_client`).

**Symptom.** The client failed at its first quota of 1, and timed out.

**Cause.** Every check ran on two rows.

**Fix.** The client also tries one row. If the model fails or returns another shape, each single row runs together with
a copy, whose output is discarded. Reshaping the output would not help a `squeeze()` inside the half.

**Test.** tests/training/test_common_recipes.py.

**Cost.** Such a model computes a single row twice.
