# An outage during the inventory disabled the check of the labels

`outage_hides_label_outlier`, found by a review of the clients' code, and reproduced on one client's worker. Labels in another unit were sent.

**Cause.** Unreadable probes gave a magnitude of 0 for the whole epoch.

**Fix.** If the magnitude is 0 and a loaded chunk has a nonzero label, the client repeats the probes once.

**Test.** tests/client/test_order_probes.py. **Cost.** A client with very sparse labels probes twice in an epoch.
