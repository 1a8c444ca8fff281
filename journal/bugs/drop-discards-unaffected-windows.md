# A drop discarded sealed windows that did not need the client

Case `drop_discards_unaffected_windows`, found by an independent review of the fixes.

**Symptom.** After a failover, `clients drop` and `clients revoke` dropped the samples of all sealed windows, even if
only the last had a row of that client.

**Cause.** The discard was all or nothing.

**Fix.** It starts at the first window whose rows change. The later ones must go too: they would train on another
server-side state, and give a second sum of the same rows.

**Test.** tests/replica/coordinator/test_partial_discard.py.

**Cost.** None.
