# A killed audit left processes that locked the simulation

Case `killed_audit_locks_simulation`, found by an independent test of the operator's tools.

**Symptom.** Up to 8 workers stayed for good.

**Cause.** They were forked without the parent-death signal.

**Fix.** They set it, like every other child.

**Test.** tests/simulation/test_interruptions.py.

**Cost.** None.
