# An unsealed window mixed two augmentations

Case `unsealed_window_mixes_augmentations`, found by an independent check of the fixes.

**Symptom.** A substitute trained with a new augmentation of its input and the sealed one of its label.

**Cause.** [Restoring labels by sample](unsealed-window-gets-wrong-labels.md) is not enough: a sample in another row has
another augmentation.

**Fix.** A revised request restores no label. Ending the attempt instead also worked, but discarded uploads that were
still valid.

**Test.** tests/client/test_sealed_labels.py.

**Cost.** None.
