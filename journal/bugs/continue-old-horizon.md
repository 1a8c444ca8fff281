# A continuation restored the old horizon

`continue_old_horizon`, found by an independent, model-run test of training.

- **How it showed:** The added steps trained at a rate of 0.
- **Cause:** The saved attributes overwrote the `total_steps` that `build_scheduler` had just stored.
- **Fix:** A continuation builds a second instance of the Task, its models and its schedulers with the old limits, which the ledger keeps. A saved value that equals that instance's, and differs from the new one's, is not restored.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
- **Failed attempt:** storing the Task's initial numbers in each state missed [nested objects](continue-old-horizon-in-object.md) and [older states](upgrade-continues-old-horizon.md).
- **Cost:** one more construction of the model for each continuation.
