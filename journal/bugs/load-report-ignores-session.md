# A load report was lost although the session worked

Case `load_report_ignores_session`, found by an independent check of [the load reports](slow-loads-without-session.md).

**Symptom.** Behind a proxy that refused or delayed new tunnels, a loading client departed, and 1,448 samples were dropped.

**Cause.** A report used only new connections.

**Fix.** If they reach no leader within a heartbeat interval, it goes over the session.

**Test.** tests/client/test_load_reports.py. **Cost.** A report whose confirmation is late can count twice, within the limit of 5 further timeouts.
