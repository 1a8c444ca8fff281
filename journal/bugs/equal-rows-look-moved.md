# Equal rows counted as moved samples

`equal_rows_look_moved`, found by an independent check of the clients' fixes. A client with categorical features refused its data
after validation rows were deleted.

**Cause.** Any two removed rows whose content occurred in the training data counted as moved.

**Fix.** No sample has moved into training data whose signature is unchanged. Otherwise a binomial test compares the matches with
the rate at which the remaining samples occur in the other dataset. Data with mostly equal rows therefore needs ids for the check.

**Test.** tests/client/test_sample_identity.py. **Cost.** Up to 4,608 more sample loads after a match.
