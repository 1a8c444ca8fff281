# Copies were validated behind a caching subclass of `ImageDataset`

Case `caching_subclass_validates_copies`, from a lead of an independent test of validation.

**Symptom.** A subclass decoded its images in `__init__`. The 20 copies of trained images among 30 validation images were not skipped.

**Cause.** Only a decode reported a pixel digest, and a cached sample is not decoded while it trains or is validated.

**Fix.** A subclass that overrides `__getitem__` remembers the digest of each decode in the process. If a load reports fewer images than it has rows, those of its rows are reported again.

**Rejected.** The same for wrappers: one that permutes its rows would report other images, and validation would skip healthy samples. `test_copies_are_skipped_behind_a_caching_wrapper` is an expected failure.

**Test.** `test_copies_are_skipped_behind_a_caching_subclass`.

**Cost.** For such subclasses, one SHA-256 of each decoded image and about 100 bytes for each file. Not measured.
