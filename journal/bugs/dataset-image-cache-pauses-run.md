# A server-side dataset's image cache paused the run

Case `dataset_image_cache_pauses_run`, found by an independent test of the Task checks. 0.5.0 did not have the bug.

**Symptom.** The run paused after one step, because the cache had become a dict of objects.

**Cause.** Each attribute of a `Dataset` that a step writes counted as state.

**Fix.** A dict is exempt if the steps use it only in methods that memoize a PIL image by their one argument, without unseeded random numbers or changing values. A cache of tensors stays state, because it may be a memory bank. The first attempt exempted the attribute only in the instance's namespace, so the class's namespace registered it again.

**Test.** tests/model/test_code_patterns.py.

**Cost.** Not measured.
