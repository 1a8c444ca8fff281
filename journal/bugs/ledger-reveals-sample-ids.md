# The ledger revealed the sample ids of a clinic with categorical inputs

Case `ledger_reveals_sample_ids`, found by an independent test of [a fix](new-key-hides-changed-ids.md). No release has it.

**Symptom.** A replica's log alone gave the 8 probed inputs and all 12 ids of a clinic within seconds, and so its patient numbers.

**Cause.** An *id proof* hashed all ids with those inputs as its only secret. With yes/no findings, the probes beside it leave few candidates.

**Fix.** The id proof is removed, and an order proof of fewer than 100 samples is salted again. **Cost.** The bug that they had fixed is open again.

**Test.** `test_inventory_of_a_small_dataset_has_no_unsalted_hash` in tests/client/test_lost_state.py.
