# A builder's edit of a cached `state_dict` accumulated

No case. Found while fixing [the repeated builder calls](repeated-builder-calls.md).

**Symptom.** A builder that rescales a tensor of a cached checkpoint, and loads it into a new module, trained from weights that were rescaled twice.

**Cause.** The leader builds several instances of the Task. It refused only an edit of a tensor that their models share, because any other difference may be an unseeded initialization.

**Fix.** If two instances have different tensors, the leader builds a third while it watches the arrays in the Task's globals, classes and cached results. It refuses the Task if the weights differ again and such an array has changed.

**Rejected.** Undoing the edit. The first instance fills the cache and edits it, so its original content is never visible.

**Test.** tests/replica/trainer/test_instances.py.

**Cost.** Not measured. One comparison of the weights at the initialization. A Task with an unseeded initialization is built once more.
