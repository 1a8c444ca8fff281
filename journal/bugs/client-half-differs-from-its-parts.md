# Client halves whose batch differs from its parts were accepted

Cases `squeeze_changes_single_row`, `zero_initialized_branch_hides_batch_statistics` and `affine_gradient_hook_is_accepted`, and a positional encoding `pe[:x.size(0)]`.
An independent comparison of Tasks with plain PyTorch found them.

**Symptom.** The runs reported `is_exact`, with weights that differed from a plain loop's by 0.1 and more.

**Cause.** Every comparison of values had two rows and the initial weights. A single row was compared by its shape, and a hook only on gradients of 1,024 and 2,048.

**Fix.** `partition_check.py` states the requirement itself: the outputs and the weight gradient of a batch equal those of its parts of 1, 2 and 3 rows, each on a new module, with realistic and with zero gradients.
It and the earlier probes run on perturbed weights, and it runs again on the committed weights in each epoch. PyTorch's elementwise noise is constant meanwhile, so dropout hides nothing.
A model that differs only for one row gets that row twice, and so trains correctly. That replaces the comparison of shapes.
To exclude rounding, a difference must repeat with two nearby sets of weights, and exceed four times the effect of a perturbation by 1e-5.

**Kept.** The probes in 48 random states and with extreme draws. They find rare branches, which one state cannot.

**Failed attempt.** Testing only the forward pass for random numbers refused a hook that adds noise to each row's gradient.

**Test.** tests/client/test_model_values.py.

**Cost.** The comparison runs at the start, and once in each epoch unless the weights are unchanged or the model has only plain layers of PyTorch.
In single measurements of CPU time on a busy host, the checks of a 33-layer CNN took 1.3 s instead of 0.7, and 0.5 s in each epoch. For a 6-layer transformer with dropout, they took 2.8 s instead of 0.8, and 0.5 s.
