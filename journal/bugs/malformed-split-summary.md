# A malformed split summary failed each of its client's requests

Found by reading the code. It has no case.

**Symptom.** The ledger stores a summary unchecked. A client without the matching history raised on one that it could not decode.

**Cause.** The decoding error was not handled.

**Fix.** Such a summary counts as one of the current run that admits no sample. The client trains, and validates again in the next run from random weights.

**Test.** `test_malformed_summary_admits_no_sample_until_the_next_run` in tests/client/test_split_rules.py.

**Cost.** None.
