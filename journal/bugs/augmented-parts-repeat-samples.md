# Reordered parts with private generators repeated samples

Case `augmented_parts_repeat_samples`, found by an independent test of the matching of parts.

**Symptom.** Each part of a `ConcatDataset` had a transform with its own generator. After a rename of one directory, 24 of 320 images trained twice and 24 never.

**Cause.** A private generator is seeded from its attribute path, which contains the index of its part. A moved part got other draws and matched nowhere, which counted as a new normalization.

**Fix.** The probes of parts give all private generators the same seed. Every other load keeps its seeds.

**Test.** `test_moved_parts_are_recognized_although_each_has_a_private_generator` in tests/client/test_sample_order.py.

**Cost.** No further load.
