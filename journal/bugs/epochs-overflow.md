# The largest number of epochs ended every leader

Case `epochs_overflow`, found by an independent test of the coordinator.

**Symptom.** `epochs = 2**53` gave an OverflowError once the clients had reported.

**Cause.** The total of steps exceeded 64 bits in a message to the trainer.

**Fix.** A run has at most 2**53 steps. A new run beyond that pauses with the cause, and a continuation is refused.

**Test.** `test_continuation_with_too_many_steps_is_refused` in tests/replica/coordinator/test_operator_requests.py.

**Cost.** None.
