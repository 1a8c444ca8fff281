# The status omitted the skipped copies of trained images

Case `status_omits_skipped_copies`, found by an independent test of validation.

**Symptom.** An evaluation skipped 20 and 12 samples at two clinics. `gpsl status` listed 8 for the first, and omitted the second.

**Cause.** Each client's count came from its inventory, which compares no pixels.

**Fix.** If the last evaluation has skipped more, the status gives that count, and a cause and a remedy for the difference.

**Test.** `test_status_adds_the_copies_that_only_an_evaluation_finds`.

**Cost.** None. The ledger has no cause for each skipped sample, so the text names both possible ones.
