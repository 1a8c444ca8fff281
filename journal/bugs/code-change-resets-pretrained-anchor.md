# A code change replaced a copy of the initial weights

Case `code_change_resets_pretrained_anchor`, found by an independent check of the trainer's fixes.

**Symptom.** An L2-SP penalty pulled toward random weights after any edit.

**Cause.** The hashes of the built values came from an instance with `--initial-weights`, and their replacements from
one without.

**Fix.** Both come from an instance without them. A value also stays if the builders give it another content with the
committed weights.

**Test.** tests/model/test_task_code.py.

**Cost.** One more instance of the model when a run starts from initial weights.
