# `compare` scored two runs against different labels

Case `compare_mixes_corrected_labels`, found by an independent test of comparisons.

**Symptom.** After a clinic corrected 60 of 300 labels, a run and the evaluation of its own export differed significantly.

**Cause.** A key of a sample with an id omits its label, and nothing compared the stored labels.

**Fix.** The operator's host omits the pairs with unequal labels, and counts them. Labels of different sizes cannot be compared, and a note says so.
A label in the key was rejected: it would leave no sample in common with a stored run, and could not be counted.

**Test.** `test_samples_with_corrected_labels_are_omitted_and_counted` in tests/planning/test_comparison.py.

**Cost.** See compare-omits-other-predictions.md. Two Tasks with different classes of equal number share only the samples on which those agree.
