# A restored view merged two tensors

Case `restored_view_merges_tensors`, found by an independent check of model-view-restored-as-copy.md, which caused it.

**Symptom.** An attribute began as an alias of one accumulator, and a step rebound it to another. After a failover at which both were zero,
they shared their memory, and the weights differed by 0.012.

**Cause.** A restore keeps an initial object that equals the saved value, and `restore_views` then assigned that object's `data`.

**Fix.** Such an attribute first gets a tensor of its own. **Cost.** None.

**Test.** `test_restored_view_does_not_merge_its_base_with_an_equal_initial_tensor`.

**Open, as in 0.3.0.** If a step assigns another tensor's `data` to a tensor of the constructor, a failover restores a copy. A state does not tell that
from a rebound attribute, and treating the two alike is the bug above. A fix needs a new field, and was not built.
Test: `test_initial_tensor_keeps_the_data_that_a_step_has_assigned`.
