# A layer that mixes samples at random was accepted

Case `random_mixing_accepted`, found by an independent test of the Tasks. The check used one random state, in which the layer did not mix. It then mixed only within each client.

A client half that draws random numbers is now checked in 48 states. A layer that permutes a batch with probability 0.5 escapes once in a million seeds, and with probability
0.1 once in 12. Test: `test_client_side_hook_that_split_training_would_change_is_refused`. Cost: 96 passes over two samples when such a client loads a Task.
