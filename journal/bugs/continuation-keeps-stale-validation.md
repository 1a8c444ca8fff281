# A continued run was validated on samples that it had trained on

Case `continuation_keeps_stale_validation`, found by an independent test of the row store.

**Symptom.** The final evaluation had 100 stored samples, of which over 40 had trained since the continuation.

**Cause.** A validation upload counted for its whole epoch, although a continuation gives that epoch a new sample list.

**Fix.** An upload covers its last epoch only with the sample list that it was compared with. Other limits also discard all uploads.

**Test.** `test_validation_upload_covers_only_the_sample_list_that_it_was_compared_with` in tests/ledger/test_row_identity.py.

**Cost.** Another upload of the validation rows. Not measured.
