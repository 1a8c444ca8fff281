# A return added another client's samples to the horizon

Case `return_inflates_horizon`, found by an independent check of [the longer horizon](return-keeps-short-horizon.md).

**Symptom.** A run of 100 steps got a horizon of 175, so its cosine schedule never annealed.

**Cause.** The estimate counted every departed client that was neither offline nor dropped, such as one with a wrong layout.

**Fix.** Only the epoch's present members and the returning client count. The others lengthen the horizon when they enter. It has no cost.

**Test.** `test_return_adds_no_steps_for_another_departed_client` in `tests/end_to_end/test_admitted_horizon.py`.
