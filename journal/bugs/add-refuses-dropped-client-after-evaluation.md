# `clients add` refused a dropped client after an evaluation

Case: `add_refuses_dropped_client_after_evaluation`. Found by an independent test of the operator's tools.

**Symptom.** "already registered", and the continuation lacked the client.

**Cause.** The command read only the departures of the current run, which was the evaluation.

**Fix.** The client list says whether the suspended run has dropped a client. **Cost.** One key in `gpsl clients list --json`.

**Test.** `test_add_readmits_a_client_that_was_dropped_from_the_suspended_run`.
