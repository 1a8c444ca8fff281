# The status omitted a departed client's refusal

**Symptom.** A departed client whose sample list had changed was missing from `client_problems`, even while the pool was too small without it.

**Cause.** A client answers such an inventory with `Leave`, which the leader ignored if the client had already departed. This was found by reading.

**Fix.** That `Leave` is reported as the client's problem.

**Test.** tests/replica/coordinator/test_departed_refusal.py. It was not reproduced on real processes.
