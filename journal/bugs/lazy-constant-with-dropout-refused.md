# A constant that the first pass draws was refused beside dropout

Case `lazy_constant_dropout`. A lead from a test of the client's checks, reproduced on real processes.

**Symptom.** The client reported "different outputs from the same inputs and random state" for a layer that draws a table in its first pass and is followed by dropout.

**Cause.** That draw shifted the first pass's dropout mask. Training has a warm-up pass for such a model, but the check of repeatability ran without one.

**Fix.** If that check fails and later passes use the first pass's random numbers, it is repeated. Each pass on a new module then follows a warm-up pass on the same inputs, so a cache of the first batch still shows.

**Test.** `test_lazily_drawn_constant_beside_dropout_is_equal_on_all_clients` and `test_cache_of_the_first_batch_beside_a_drawn_constant_is_refused` in tests/client/test_random_layers.py.

**Cost.** Only such a model has more passes in its checks.
