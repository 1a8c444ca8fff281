# A wrapper hid the overlap of two `Subset`s

Case `subset_overlap_hides_in_wrapper`, from [the limits of the overlap check](sample-identity-limits.md).

**Symptom.** A client validated on training samples if a wrapper applied the augmentation to its training `Subset`.

**Cause.** Only an outermost `Subset` had keys, and equal keys needed similar content.

**Fix.** Equal rows of one base object are the same sample, also below wrappers of the `Subset`'s length. The evaluation is refused.

**Failed attempt.** Comparing with the last training dataset alone misjudged a base that had grown in place. A match now only causes a new load.

**Test.** tests/client/test_subset_overlap.py. **Cost.** One set of the rows for each evaluation.
