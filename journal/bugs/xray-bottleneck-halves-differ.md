# The X-ray example's encoder and decoder were unrelated

Reported as a lead, without a case script.

**Symptom.** With `weights = "random"`, their cosine was -0.003, against 0.99 with pretrained weights.

**Cause.** Each half is built from its own seed, so each took its principal components from another random network.

**Fix.** With random weights and a bottleneck, the example builds both halves from `training.seed`. One seed for both
halves of every Task would change all results, and give equally shaped layers of separately built halves equal weights.
New runs of this configuration start from other weights than before.

**Test.** `test_random_weights_give_the_halves_a_matching_encoder_and_decoder` in `tests/examples/test_chest_xray.py`.
