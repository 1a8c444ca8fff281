# A split by position moved samples

`split_dataset_moves_samples`, found by an independent test of validation. One file that did not sort last moved most
validation samples into training, and trained ones into validation.

**Cause.** Both the split and its check used positions: an index, or the index of a `ConcatDataset`'s part.

**Fix.** The stored split (format 2) has the fingerprints of 17 samples of each dataset. If the validation set's have
changed, the client searches both datasets near the former rows, and refuses if two samples have left their dataset for the
other. Training samples are read through the validation transform if both sets are `Subset`s of equal data.

Rejected: hashing ids without the part's index, which changes the split of every stored run; and refusing any changed
fingerprint, which refuses a new normalization or a replaced file. Hashing all samples would read every image before each
epoch. Without ids, a shift that also changes every input therefore goes undetected.

**Test.** tests/client/test_sample_identity.py. **Cost.** About 34 sample loads for each epoch, and up to 4,096 for each
search.
