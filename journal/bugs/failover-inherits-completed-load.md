# A new leader counted a completed load as waiting

Case `failover_inherits_completed_load`, found by the independent history check.

**Symptom.** After a failover late in a slow `load_dataset` call, a healthy client timed out during its next call.

**Cause.** A load report moved the timer's start, but never reduced the time inherited from the earlier term.

**Fix.** The part of the load that precedes the term is subtracted from the inherited time.

**Test.** `test_completed_load_reduces_the_inherited_wait_by_its_part_before_the_term` in tests/replica/coordinator/test_timeouts.py.

**Cost.** Each failover during a load that later completes can postpone that client's departure by up to the load's duration.
