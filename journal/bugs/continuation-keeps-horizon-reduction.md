# A continuation keeps a reduction that followed from the old horizon

Case `continuation_keeps_horizon_reduction`, a lead from an independent check of recent fixes, reproduced in one process.

**Symptom.** A hook divides the rate by 10 at `total_steps - 3`. The continued run keeps that, and reduces again near its
own end. A cooldown in stairs stays too, even at 0. Release 0.3.0 discarded every reduction, which was right here.

**Cause.** Isolated reductions [are repeated](longer-horizon-resets-lowered-rate.md). A fixed step, a plateau and
`total_steps - 3` leave the same record.

**Failed attempt.** Calling `optimizer.step()` without gradients before each step of the new scheduler runs the hooks
under the new horizon. That passed this test, and the one for a state of 0.3.0. But a hook that clamps gradients raised
`AttributeError`, and a reduction by 1,000 in `compute_loss` was lost. It was undone, and both remain known issues.

**Test.** `test_continuation_omits_a_reduction_that_followed_from_the_old_horizon` in tests/replica/trainer/test_longer_horizon.py, as an expected failure.

**Cost.** None.

**Later.** d6c0acda changed this code, and removed `test_continuation_omits_a_reduction_that_followed_from_the_old_horizon`.
