# An entry after the verdict ends the trial's schedule

Case `entry_after_verdict_ends_trial`, found by an independent test of the schedule.

**Symptom.** A client that added 3 steps entered at step 6,670 of 10,000. The schedule fell from 250 × 8 to 16 × 2, although
docs/schedule.md gave the ordinary schedule only to the steps beyond the planned ones.

**Cause.** The document was wrong. The client's samples are spread over all remaining steps, and the verdict does not cover them.
Under the trial's plan, most of them [would never reach the client layers](late-entry-skips-client-half-after-trial.md).

**Fix.** The document now describes the behaviour, which is unchanged.

**Test.** `test_longer_run_ends_a_passed_trial_before_its_planned_steps` in tests/schedule/test_controller.py.

**Cost.** The rest of such a run is slower, also for a small client.
