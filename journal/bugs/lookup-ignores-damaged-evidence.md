# The lookup denied a use because of a corrupt chain or progress file

Case `sample_lookup_ignores_corrupt_files`, found by an independent test of the audit.

**Symptom.** After one flipped bit, `gpsl audit --sample-id` said "was not used up to step 0" of a trained sample, and named no file.

**Cause.** It looked for damage only in `samples-*` and `uploads-*`. The readers of the other files stop silently at a bad record.

**Fix.** It checks every file that it reads. It also names a chain that is shorter than the records state, a gap in the file numbers, and a previous run without a directory.
Damaged progress files can only prove a use. Without a use and with incomplete evidence, the answer is "unknown".

**Test.** tests/audit/test_sample_lookup.py.

**Cost.** In records of 0.5.0, a run that the clinic has missed gives "unknown" for an unused sample, because it looks like a lost one.

**Open.** A record file that is cut exactly at the end of a record, or the last of its kind if it is deleted, looks complete without the ledger.
