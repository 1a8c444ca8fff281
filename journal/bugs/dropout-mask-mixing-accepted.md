# Mixing under a dropout mask was accepted

Case `dropout_mask_mixing_accepted`, found by an independent check of the model checks.

**Symptom.** Swap noise whose mask came from `nn.Dropout` trained.

**Cause.** The [repeated comparison](packed-lstm-dropout-refused.md) disabled that layer, and with it the mixing.

**Fix.** It gives each `nn.Dropout` one mask for all rows instead, and then the inverse mask.

**Test.** tests/replica/trainer/test_output_shapes.py.

**Cost.** Two more passes for each failed comparison.
