# A window has one state machine

**Problem.** `Phase.BACKWARD` covered collecting gradients, sealing, awaiting the key and having it. Readers inferred the state from four
fields of two classes, and three other classes assigned the pipeline's fields.

**Decision.** `step/window_state.py` has nine states and a table of transitions, as h11 does. Any other transition fails an assertion.

| Alternative | Why not |
| --- | --- |
| Move all of `Seals`' state into the window | Key requests and uncommitted seals outlast their window: a key that arrives after its attempt has ended still exposes the sum. |
| A state for "all rows have arrived" | A revision can reverse it at any time. It is a condition of `TRAINING_REQUESTED` instead. |
| One counter for `attempt`, `training_pass` and `revision` | Each discards less work than the one before. They stay, and the trainer now uses the name `training_pass` too. |

**A wrong guess.** Sending `Prepare` before the health report, instead of after it, looked neutral. Three seeded simulation tests then saw
other outcomes, so the order was restored.
