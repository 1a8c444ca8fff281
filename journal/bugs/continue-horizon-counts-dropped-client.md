# A continuation's horizon counted a dropped client

Case: `continue_horizon_counts_dropped_client`. Found by an independent test of the training.

**Symptom.** `gpsl run continue --epochs` on a paused run set a horizon of twice the steps that followed, so the rate
never decayed.

**Cause.** The added epochs were counted with all members of the current one.

**Fix.** They omit the clients that an operator has excluded, and those that have left and not reconnected. The current
epoch counts a deferred client's samples, which it had omitted. It costs nothing.

**Test.** tests/replica/coordinator/test_continued_horizon.py.
