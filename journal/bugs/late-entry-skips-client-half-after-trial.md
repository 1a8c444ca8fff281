# A late entry after a passed trial did not reach the client half

Case `late_entry_skips_client_half_after_trial`, a lead from a review of [an earlier fix](admission-skips-client-training.md).

**Symptom.** A client entered at step 75,000 of 100,000, after the trial had ended the client layers' training. The next
8 windows, of 1,562 steps each, still had no backward phase. Such windows cover up to 20% of a run, which can be all that a client adds.

**Cause.** A longer horizon discarded them only for a run with `client_training_fraction`.

**Fix.** It does so after a passed trial too, and the audit replays that. An open trial keeps its plan.

**Test.** `test_entering_client_discards_*` in tests/replica/coordinator/test_continued_horizon.py. The simulation's reference model has the rule too;
without it, seed 81 of tests/simulations/cluster/test_abandonment.py expects the discarded windows.

**Cost.** The added steps begin with the ordinary schedule, which is slower.
