# A recheck skipped the newest uploads

Case `recheck_skips_new_rows`, found by an independent test of the row store.

**Symptom.** A deleted file trained for up to two intervals.

**Cause.** A chunk counted as checked by the first recheck after its upload.

**Fix.** The exemption is removed, and with it the special case of a new session. New chunks come last in a recheck.

**Cost.** Not measured. One more comparison of each chunk, within the same tenth of the interval.

**Test.** tests/client/test_recheck.py: no test passes a new session any more.
