# An outage hid an in-place shuffle

`outage_hides_in_place_shuffle`, found by an independent test of the clients' fixes. The boundary step repeated and omitted samples.

**Cause.** No probe was readable before `load_dataset`, and an empty set of probes matched any order.

**Fix.** 16 probes are taken when an epoch is loaded, and replace the unreadable ones. A check that can read nothing stays pending,
and covers the later calls too, so it does not prevent loading the dataset again.

**Test.** tests/client/test_order_probes.py. **Cost.** 16 more sample loads for each client and epoch.
