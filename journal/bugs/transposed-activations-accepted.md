# Transposed activations were trained on

`transposed_activations_accepted`, found by an independent test of training. Activations of shape [2, 8, 4] were read as [2,
4, 8].

**Cause.** Nothing compared a pass's shape with the layout.

**Fix.** Every pass is compared. A sample with other shapes than two probed ones counts as unreadable, so it is dropped alone
and `--check` lists it.

**Test.** tests/client/test_sample_defects.py. **Cost.** Two more loads for each dataset.
