# A failover copied a file descriptor to another process

`failover_restores_file_descriptor`, found by an independent, model-run test of training.

- **How it showed:** `Bad file descriptor` after every restore.
- **Cause:** A descriptor is an integer, and integers are restored.
- **Fix:** During the check before the first step, `os.open` returns a marked integer. An attribute that holds one is refused by name.
- **Test:** `tests/model/test_unusual_state.py`.
- **Limit:** the result of `fileno()`, and a descriptor that is opened after step 4, [were not detected at first](failover-copies-fileno.md).
