# State of a client half came from the probes, or escaped them

Cases `first_pass_cache_ignores_initial_weights`, `first_batch_statistics_differ_by_client` and `client_step_counter_is_accepted`, found by an independent comparison of Tasks with plain PyTorch.

**Symptom.** A cache held the builder's weights instead of those of `--initial-weights`, or the mean of one probe sample. A warm-up counter counted each client's own passes.

**Cause.** The probes ran on the module that trains, and compared only the buffers and outputs of two equal passes.

**Fix.** The probes run on a second instance of the Task, and what they change in Python objects is undone. So the first pass of the module that trains has committed weights.
`state_check.py` has two rules. A pass after one with other samples and trainable weights equals that of a new module, with validation also in evaluation mode. And no pass reads a value that every pass changes:
each such value is replaced by an object that accepts only updates.

**Rejected.** Refusing every change. It would refuse a hook that collects features, and a counter for a log.

**Failed attempts.** That object's `append` returned itself, which a forward hook passed on as the layer's output. The second rule also refused a `split_model` whose `forward` counts for the server half, so it leaves the code around a cut to `check_split_model`.

**Test.** tests/client/test_model_values.py.

**Cost.** Not measured. A client holds a second copy of a model that has code of the Task, and builds it once.
