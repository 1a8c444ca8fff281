# A run never finished after a discard of its last epoch

Case `discard_blocks_last_epoch`, found by an independent check of histories, by reading; it has no script.

**Symptom.** If the discarded sealed windows left fewer than B samples of the last epoch, the run waited for a client to
return, also with all clients present.

**Cause.** The pool's size omitted discarded samples, like unreadable ones.

**Fix.** They count in the pool, in the audit too. The run finishes with the loss on record.

**Test.** tests/replica/coordinator/test_discarded_epoch.py.

**Cost.** None.
