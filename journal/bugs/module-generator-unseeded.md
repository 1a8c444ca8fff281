# A module's `random.Random()` kept the system's entropy

`module_generator_unseeded`, found by an independent check of the clients' fixes. A restarted client shuffled its unchanged data
differently, and was refused.

**Cause.** Python does not record where a seed came from.

**Fix.** The state does. The Mersenne Twister's seeding and twists are invertible, and only an explicit seed gives periodic key
words. Other generators get the run's seed. A seed from the clock counts as explicit. Rejected: patching `random.Random` during
the import, and a second import in a child process.

**Test.** tests/model/test_seed_recovery.py. **Cost.** 0.9 s for an unseeded generator that drew during the import. A seeded
one that drew over 10 million words there gets the run's seed too.
