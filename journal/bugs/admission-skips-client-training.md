# The steps that an entering client added never trained finished client layers

Case `admission_skips_client_training`, found by an independent check of histories.

**Symptom.** With `client_training_fraction = 0.5`, a client with 60% of the samples entered after step 110 of 200. None of its samples reached the client layers.

**Cause.** Windows without a backward phase were planned for a whole epoch. Only [a continuation](continue-skips-client-training.md) discarded them.

**Fix.** [Every longer horizon](return-keeps-short-horizon.md) discards them, and the audit replays that.

**Test.** `test_finished_client_layers_train_in_a_share_of_the_steps_that_a_client_adds` in `tests/end_to_end/test_admitted_horizon.py`.

**Cost.** None.
