# A failover unfroze a server-side layer

`server_freeze_failover`, found by an independent, model-run test of training.

- **How it showed:** A layer that the Task had frozen trained again.
- **Cause:** No state had `requires_grad`.
- **Fix:** The state has the names of the frozen parameters. A restore builds the optimizer with the initial flags, and then sets the saved ones.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
