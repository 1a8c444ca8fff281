# A client validated long after its hours

Case: `validation_continues_outside_hours`. Found by an independent test of policies and hours.

**Cause.** A validation job ended only with a new announcement, which a client ignores outside its hours.

**Fix.** Every scheduled job ends at its next chunk once the hours have ended.

**Cost.** The request is computed again in the next period.

**Test.** tests/client/test_work_outside_hours.py.
