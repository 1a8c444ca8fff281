# A layer that mixes samples at random was accepted

Case `random_mixing_accepted`, found by an independent test of the Tasks. The check used one random state, in which the layer did not mix. It then mixed only within each client.

A client half that draws random numbers is now checked in 48 states. A layer that permutes a batch with probability 0.5 escapes once in a million seeds, and with probability
0.1 once in 12. Test: `test_client_side_hook_that_split_training_would_change_is_refused`. Cost: 96 passes over two samples when such a client loads a Task.

## Rare branches

Case `rare_mixing_accepted`: a probability of 0.002 passed that check. Further probes now move the uniform numbers of `random`, `numpy.random` and `torch.rand` to
the lowest, and then the highest, 0.05% of their range (`client/extreme_draws.py`). Training could draw each of those values, so no correct model is refused.
Only a pass's first 64 draws move, so that rejection sampling ends. A gate on `randint`, `bernoulli` or a private generator still gets only the 48 states.
Checking every training pass was rejected, because it doubles the forward passes of any model with dropout.

Test: `test_layer_that_mixes_once_in_a_thousand_passes_is_refused`. Cost: 48 more passes if the model calls those functions, and 2 for another random model.

## Other functions

Cases `integer_gate` and `bernoulli_gate`, found by a review of the manual. The probes now also move `randint`, `randrange`, `choice`, `binomial`, `bernoulli`, `uniform_`, `rand_like` and a private `random.Random`.
A gate on an integer in the middle of its range, or on a private NumPy generator, still gets only the 48 states.

Test: tests/client/test_random_layers.py. Cost: 48 more passes for a model with stochastic depth. The checks of a small ViT took 0.83 s of CPU instead of 0.72, in one run each.
