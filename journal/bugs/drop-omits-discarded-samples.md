# `clients drop` and `clients revoke` did not print what their discard cost

Case `drop_omits_discarded_samples`, found by an independent check of histories, by reading; it has no script.

**Symptom.** They printed only the named client's loss, although other clients' samples in the sealed windows were
dropped too.

**Cause.** No reply held that count.

**Fix.** The status has `discarded_samples`, and both commands print its increase.

**Test.** tests/end_to_end/test_sealed_windows.py.

**Cost.** None.
