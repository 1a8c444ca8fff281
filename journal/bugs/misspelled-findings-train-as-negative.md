# Misspelled findings trained as negatives

Case `misspelled_findings_train_as_negative`, found by an independent test of the data loading.

**Symptom.** `Mass.`, `Pleural Effusions` and `A, B, and Mass` gave 0 for those classes.

**Cause.** The check for near misses skipped any class that one row spelled exactly.

**Fix.** Every other name is compared with every class. One that contains it, is part of it or is 80% similar is an
error with its line. Guessing was rejected: `no mass` and `possible mass` contain the class too.

**Test.** tests/data/test_labels.py.

**Cost.** A distinct finding whose name contains a class must be renamed, or the file needs a column for each class.
