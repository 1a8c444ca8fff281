# An export was refused as initial weights

Case `initial_weights_reject_own_export`, found by an independent test of the operator's tools.

**Symptom.** It failed if the unsplit model's modules were named `client` and `server`.

**Cause.** Keys with those prefixes were never tried as the halves' own.

**Fix.** Both forms are tried.

**Test.** tests/model/test_weight_file_keys.py.

**Cost.** None.
