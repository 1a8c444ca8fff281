# A simulation with a frozen client half had no stalls

**Symptom.** None. `availability.toml` took 146 s on a loaded machine, and that was taken for the row store's time under outages.

**Cause.** A host started its stall traces with the first `ForwardRequest`. Since the row store, a frozen half gets only `RowRequest`s.

**Fix.** Either request starts the traces. Uploads begin before the first epoch opens, so an outage can now delay a client's first report,
which `train_seconds` omits: in one run it had 93 s of 140. `run_seconds` counts from the run's start.

**Test.** `test_stall_trace_starts_with_the_first_request_for_rows` in tests/simulation/test_links.py.
