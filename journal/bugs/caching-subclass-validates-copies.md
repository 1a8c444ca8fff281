# Copies were validated behind a caching subclass of `ImageDataset`

Case `caching_subclass_validates_copies`, from a lead of an independent test of validation.

**Symptom.** A subclass decoded its images in `__init__`. The 20 copies of trained images among 30 validation images were not skipped.

**Cause.** Only a decode reported a pixel digest, and a cached sample is not decoded while it trains or is validated.

**Fix.** A subclass that overrides `__getitem__` remembers the digest of each decode in the process. If a load reports fewer images than it has rows, those of its rows are reported again.

An independent test found that a wrapper hid such a subclass (`wrapped_caching_subclass_validates_copies`). The rows now pass through a wrapper of one dataset of its own length, unless it holds a sequence of that many indices.
A second test found that integer patient numbers counted as such indices (`wrapper_with_integer_column_validates_copies`). Now `sample_groups` never does, nor does a sequence with a value above the length. Another column of small, mostly distinct integers still does.
Test: `test_copies_are_skipped_behind_a_wrapper_with_an_integer_column`.

**Limit.** A wrapper that permutes its rows without such a sequence reports other images, so validation can skip healthy samples. A caching wrapper of `ImageDataset` itself is an expected failure of `test_copies_are_skipped_behind_a_caching_wrapper`.

**Test.** `test_copies_are_skipped_behind_a_caching_subclass`.

**Cost.** For such subclasses, one SHA-256 of each decoded image and about 100 bytes for each file. Not measured.
