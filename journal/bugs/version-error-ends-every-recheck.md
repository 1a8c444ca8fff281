# An error in one chunk ended every recheck

Case `version_error_ends_every_recheck`, found by an independent test of the row store.

**Symptom.** `get_sample_versions` raised for a deleted file. Every recheck stopped there, and the sample trained.

**Cause.** Any error counted as an outage, and discarded the changes found so far.

**Fix.** An error of a chunk counts as its change, and the recheck goes on. Only a dataset without a readable sample is an outage. Where `get_sample_versions` raises, the checksum comes from the loaded
samples, so that the new upload reports the one unreadable sample.

Stored validation rows had the same mistake for an I/O error of one file, and follow the same rule (tests/client/test_validation_recheck.py).

**Cost.** Not measured. A transient I/O error costs another upload of the affected chunks, and drops nothing.

**Test.** tests/client/test_recheck.py, for three kinds of error, with and without versions.
