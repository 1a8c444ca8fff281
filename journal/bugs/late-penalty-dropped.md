# A penalty on client-side weights was dropped if it began after step 4

Case `late_penalty_dropped`, found by an independent, model-run reading of the trainer, and reproduced in one process.

**Symptom.** The run finished without the penalty.

**Cause.** Only the check before the first step looked for gradients of client-side parameters on the leader.

**Fix.** The trainer looks in every window, and pauses the run before that window commits.

**Test.** tests/training/test_late_changes.py.

**Cost.** Two passes over the list of client-side parameters in each window. A stored run with such a penalty is now
refused, and still exports.
