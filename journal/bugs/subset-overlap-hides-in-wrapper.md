# A wrapper hides the overlap of two `Subset`s

Case `subset_overlap_hides_in_wrapper`, from [the limits of the overlap check](../decisions/sample-identity-limits.md). Open.

**Symptom.** A client validates on training samples if a wrapper applies a strong augmentation to its training `Subset`.

**Cause.** Only an outermost `Subset` has keys, and equal keys need similar content.

**Failed attempt, undone.** Equal rows of one base object counted as the same sample, also below wrappers of the `Subset`'s length.
An independent check showed that this refused a correct Task (`last_visit_validation_refused`): one wrapper returns each patient's
first visit, and another the last. A client cannot distinguish such a selection from an augmentation.

**Tests.** tests/client/test_subset_overlap.py has the correct Task, and the overlap as an `xfail`.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
