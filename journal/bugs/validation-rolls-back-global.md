# Validation rolled back a large global

Case `validation_rolls_back_global`, found by an independent, model-run reading of the trainer, and reproduced in one
process.

**Symptom.** The weights depended on when validation ran.

**Cause.** The evaluator's `Task.load_state_dict` wrote into a global above 64 KiB, which nothing undid.

**Fix.** The trained Task's `state_dict` is saved and loaded again around the evaluator's. If it covers a global, each
request of the evaluation gets the committed value.

**Test.** tests/training/test_late_changes.py.

**Cost.** Two encodings of `Task.state_dict` for each evaluation, or for each request if it covers a global.
