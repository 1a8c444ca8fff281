# A pause did not suspend an evaluation's timeouts

Case `pause_keeps_validation_timeout`, found by an independent test of validation.

**Symptom.** A result without 100 samples committed during a pause, and early stopping ended the run.

**Cause.** The evaluation had clocks of its own.

**Fix.** They restart for as long as the run is paused.

**Test.** `test_pause_suspends_the_timeout_of_a_burst` in tests/replica/coordinator/test_evaluation.py.

**Cost.** A paused run's evaluation waits for a client that is down.
