# A corrupt record hid a sample's later uses

Case `corrupt_record_hides_sample_use`, found by an independent test of the clients' records.

**Symptom.** After one flipped bit, `gpsl audit --sample-id` denied a use, and named no damage.

**Cause.** The reader stops at the first invalid record, as it must at a torn end.

**Fix.** The answer names each such file, and the offset from which it was not searched.

**Test.** `test_lookup_names_a_corrupt_file` in tests/audit/test_incomplete_evidence.py.

**Cost.** The lookup reads the records twice.
