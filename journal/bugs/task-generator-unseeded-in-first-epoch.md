# A Task's generator kept the system's entropy in the first epoch

`task_generator_unseeded_in_first_epoch`, found by an independent check of the clients' fixes. A restarted client shuffled its
unchanged data differently, and was refused.

**Cause.** The first epoch resets the Task's generators to preserve a chosen seed, even if the Task chose none.

**Fix.** A generator gets the run's seed if its state differs in a second instance of the Task or, if both instances share it, if
NumPy records a seed of at least 2**80. A module-level or class-level `random.Random()` needed [a later fix](module-generator-unseeded.md).

**Test.** tests/model/test_private_generators.py. **Cost.** A client constructs a Task that holds generators twice.
