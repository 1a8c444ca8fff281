# The client's check left its perturbation in a frozen parameter

Cases `check_corrupts_sequential_model` and `check_corrupts_frozen_weights`, found by an independent test of the client's checks. No release had the bug.

**Symptom.** A model whose `state_dict` omits a frozen backbone trained on other backbone weights, and reported `is_exact`.

**Cause.** The check perturbed every parameter, and restored those of the `state_dict`. Its module is the one that trains, or can share cached tensors with it.

**Fix.** It perturbs only parameters of the `state_dict`, which it restores and which every pass loads.

**Test.** `test_checks_keep_a_frozen_parameter_outside_the_state_dict` in tests/client/test_model_values.py.

**Cost.** Not measured: one `state_dict` call for each perturbation.
