# Open: a second `split_model` of one model is refused

Found by an independent test of the Task checks.

**Symptom.** Both builders split one model that reads a non-persistent buffer before the cut. The leader refuses the Task: "the client model's 'gain' is also in the server model".

**Cause.** The client half has a copy of that buffer, and installs it in the unsplit model when it is used. The second split gives that copy to its server half.

**Not tried.** A copy for the server half too. An in-place change of the model's buffer after the split would then silently miss that half.

**Workaround.** Split the model once, in the constructor.

**Test.** `test_both_builders_may_split_one_model_with_a_non_persistent_buffer` (`xfail`) in tests/known_issues/test_shared_value_limits.py.
