# An in-place augmentation was accepted

**Case:** `in_place_augmentation`, found by an independent test of the clients. `__getitem__` applied cutout to a view of its stored tensor.
Each load erased more of the sample, a client restart discarded the erasures, and the weights changed. The check of 0.3.0 had the same gap.

**Cause.** The repeatability check loaded one row up to 32 times, twice from the same random state. The second pass repeated the same erasures.

**Fix.** The check loads the row once before and once after the two passes, which now have another random state and one row less. The count of loads is the same.

Rejected: one more load between the two passes. The first pass has then erased most of a small sample, so that load often changes nothing.

**Test.** `test_augmentation_of_a_stored_sample_is_refused_only_in_place`. **Cost.** Such a Task, which 0.3.0 trained, is refused.

**Open.** A client retries a refused dataset. If the Task caches it across `load_dataset` calls, the probed sample already has those erasures, and the retry passes.
A new random state for each retry would only delay that until the sample is blank. A permanent refusal would also exclude a client whose file changed once during the check.
Neither was built. Test: `test_in_place_augmentation_of_a_cached_dataset_is_refused_again`.
