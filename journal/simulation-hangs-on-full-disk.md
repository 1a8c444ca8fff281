# A simulation waited for ever on a full disk

Case `simulation_hangs_on_full_disk`, found by an independent test of the operator's tools.

**Symptom.** It printed only that it waited for a leader.

**Cause.** A missing leader was a blockage only after a permanent fault of the workload.

**Fix.** It is one too if a replica reports a storage error.

**Test.** tests/simulation/test_interruptions.py.

**Cost.** None.
