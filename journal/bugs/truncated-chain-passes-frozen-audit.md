# With frozen client layers, the audit passed with a truncated chain

Case `truncated_chain_passes_frozen_audit`, found by an independent test of the audit.

**Symptom.** A client's chain was cut from 81 to 60 links in a run with a row store, and `gpsl audit` passed.

**Cause.** Only sample and upload records stated the chain's length, and uploads precede their steps.

**Fix.** Each progress record states it too, and the audit reads them.

**Test.** `test_progress_record_states_the_links_of_a_truncated_chain`.

**Cost.** One integer in each progress record, and the audit reads the progress files. Not measured.

**Open.** Progress records of 0.5.0 state no length, and no record states the links after the last report (`xfail` in tests/known_issues/test_record_limits.py).
