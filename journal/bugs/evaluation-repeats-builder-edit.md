# Each evaluation repeated a builder's edit of a large tensor

Case `evaluation_repeats_builder_edit`, found by an independent test of the Task's instances. No release had the bug.

**Symptom.** If the Task held an open file, validation was wrong from the second evaluation on.

**Cause.** Such an instance is kept, and its builders are called again. The reset before them does not revert an in-place change of a value above 64 KiB.

**Fix.** The instance is kept only if the checksums of those values equal the constructor's. Otherwise each evaluation has a new one, whose constructor opens the file again.

**Test.** `test_edit_of_a_large_tensor_applies_once_in_an_instance_with_a_file` in tests/replica/trainer/test_instances.py.

**Cost.** Not measured: a checksum of the Task's large attributes in each evaluation.
