# Rehearsals ignored early stopping

Case `tune_ignores_early_stopping`. Found by an independent test of the operator's tools.

**Symptom.** `gpsl tune` passed 64 x 3 with a loss deficit of -0.471, because exact training overfitted after the real
run's end. The real deficit was +0.017.

**Cause.** A rehearsal trained all planned steps.

**Fix.** It validates each checkpoint and ends by the ledger's `EarlyStopping`. Its last state is compared, as in a
simulation's summary. All candidates' times still cover the planned steps, so that they stay comparable. It costs a
validation for each checkpoint, with early stopping only.

**Test.** `test_early_stopping_ends_a_rehearsal_and_changes_no_step` in `tests/planning/test_rehearsed_data.py`.
