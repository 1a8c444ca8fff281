# A failed trial's successor waited 30 s for a client that had left

Case: `failed_trial_awaits_departed_client`. Found by an independent test of trials under faults.

**Cause.** The successor's `RunLeader` began without the knowledge of who was offline.

**Fix.** It inherits that set within a term.

**Cost.** None.

**Test.** The first in tests/replica/coordinator/test_presence_across_runs.py.
