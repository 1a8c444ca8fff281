# Corrected inputs counted as other samples

`corrected_outlier_drops_client`, found by an independent test of the clients. A client that corrected one column, as status
advised, departed with all its samples.

**Cause.** The epoch had committed content probes of the wrong inputs.

**Fix.** An opening commits no probes for a client whose probed inputs exceed the limit.

**Test.** tests/replica/coordinator/test_client_data_reports.py. **Cost.** That client's content is not compared in that epoch.
