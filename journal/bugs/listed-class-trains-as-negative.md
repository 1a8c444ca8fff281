# Short or reserved class names got wrong labels

Case `listed_class_trains_as_negative`, found by an independent check of the fixes.

**Symptom.** `Active TB` was negative for `TB`, `No Finding` for `Normal`, and a class `Missing` was always unknown.

**Cause.** [The new checks](misspelled-findings-train-as-negative.md) skipped short classes, and reserved words came
before classes.

**Fix.** A class's own name comes first, and a short class counts as a whole word.

**Test.** tests/data/test_labels.py.

**Cost.** None.
