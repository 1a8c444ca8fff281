# No failover could restore an added parameter group

`added_parameter_group_failover`, found by an independent, model-run test of training.

- **How it showed:** A `ValueError` at every restore after `add_param_group`.
- **Cause:** A restore required the groups of a new optimizer.
- **Fix:** It adds the missing groups from [the saved names](optimizer-order-failover.md).
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
