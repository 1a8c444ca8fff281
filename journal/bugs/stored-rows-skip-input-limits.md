# Stored rows were not held to their epoch's input limits

Cases `first_uploads_skip_input_limit` and `lowered_input_ratio_skips_stored_rows`, found by an independent test of the row store.

**Symptom.** Inputs 10,000 times the median trained, if all clients reported within a second. A lower `max_input_ratio` had no effect on stored epochs.

**Cause.** Only the client compares inputs with a limit, when it computes a row. The store compared limits once, for epoch 0 after a `PublishWeights`. Without that entry, the first requests had no limit.

**Fix.** Each stream and each copy has the highest limits that its rows were requested with. It is deleted if its epoch opens with lower ones. No row is requested before a limit exists.
Any decrease of the median would then cost every offline client its rows. So later epochs are requested with half the current limits.

Two designs were rejected before they were built. One limit for each inventory in the ledger would delete all clients' rows whenever an opening is voided.
The margin of the first uploads, a factor of 10, would keep a valid client with 30 times the median from uploading ahead.

**Test.** `lower_input_ratio`, `test_no_row_is_requested_before_its_limits_are_known` and `test_slightly_lower_median_needs_no_second_shift` in tests/simulations/cluster/test_row_identity.py.

**Cost.** A client with inputs above half the limit uploads them only once their epoch has opened. Not measured.
