# The sampler needed more than NumPy

Case `sampler_needs_msgspec`, found by an independent comparison of the documents with the code.

**Symptom.** `gpsl.sampling` did not import without msgspec.

**Cause.** Four of its classes were `msgspec.Struct`s, for the snapshot.

**Fix.** They are dataclasses, which msgspec encodes to the same bytes.

**Test.** `test_library_imports_only_numpy` in tests/sampling/test_batches.py.

**Cost.** None.
