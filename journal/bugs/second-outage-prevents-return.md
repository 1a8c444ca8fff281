# A second outage kept a healthy client out of the epoch

Case `second_outage_prevents_return`, found by an independent test of network outages.

**Symptom.** After its second silent outage in an epoch, a connected client stayed out, and lost 1,823 of 2,000 samples.

**Cause.** Any `no_progress` timeout after a return barred the client, however long it had trained in between. A silent outage
often has that reason, because the wait for a request can begin before the last contact is reported.

**Fix.** A return counts against a client only until a window with its rows commits, and with early stopping, until an evaluation
includes it. So a client that cannot train, or cannot validate, still costs at most two timeouts in an epoch.

Rejected: recording such an outage as `no_contact`. A client whose computation blocks its event loop is silent too, and would return
and time out for ever.

**Test.** tests/simulations/cluster/test_timeout_costs.py.

**Cost.** A client that alternates between serving and hanging costs one timeout for each hang, with a committed window between any two.
`gpsl clients drop` ends that.
