# An unsealed window committed other samples' labels

Case `unsealed_window_gets_wrong_labels`, found by the independent history check, before the seals were released.

**Symptom.** Substitutes trained with wrong labels, and the audit passed.

**Cause.** A client restored a sealed window's labels by row. After the window was unsealed, a departure gave those rows
other samples.

**Fix.** Labels are restored by epoch and sample index.

**Test.** tests/client/test_sealed_labels.py.

**Cost.** None.
