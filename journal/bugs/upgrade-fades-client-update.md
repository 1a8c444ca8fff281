# An upgrade from 0.2.0 faded the client-side update

`upgrade_fades_client_update`, found by an independent, model-run test of training.

- **How it showed:** An accuracy of 0.579 instead of 0.647.
- **Cause:** The update fades towards [the same stored step](upgrade-freezes-client-half.md).
- **Fix:** The same.
- **Test:** `tests/compatibility/test_stored_schedules.py`.
