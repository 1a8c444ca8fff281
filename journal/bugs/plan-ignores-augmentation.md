# The plan counted one epoch for frozen layers, whatever the dataset did

Case `plan_ignores_augmentation`. Found by an independent test of the operator's tools.

**Symptom.** `gpsl plan` printed "never reached" for a frozen client half with a random flip, and 4 epochs gave the
leader about 7 of 8 images.

**Cause.** The count assumed that final weights repeat the same activations.

**Fix.** The plan compares the activations of 16 samples from 8 random states and in the second epoch's dataset. If any
differ, every epoch counts. That covers dropout too. It costs up to 9 forward passes and one `load_dataset`. A dataset
that only shuffles counts as varying, which keeps the count an upper bound. An augmentation with a probability below
about 2% can go unnoticed.

**Test.** `test_exposure_of_frozen_layers_follows_the_variation_of_readable_samples` in `tests/planning/test_plan.py`.
