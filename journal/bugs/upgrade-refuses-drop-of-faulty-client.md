# After an upgrade, a client with faulty data could not be dropped

Case `upgrade_refuses_drop_of_faulty_client`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md).

**Symptom.** A label out of range or an input on another scale stopped an inherited window. `gpsl clients drop` was refused until that window committed, which it never did.

**Cause.** The refusal ended only with a client's timeout, and neither an error pause nor an input hold has one.

**Fix.** It also ends with an error pause, or once the operator has set the pause step that it names. The drop then discards the
uncommitted windows, as a revocation does, so none gives a second sum.

**Test.** tests/replica/coordinator/test_inherited_seals.py. **Cost.** Those windows' samples, on record, also if the drop is repeated before a healthy run has reached the pause.
