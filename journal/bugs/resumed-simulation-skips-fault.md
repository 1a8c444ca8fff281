# A resumed simulation skipped a departure

Case `resumed_simulation_skips_fault`, found by an independent test of the operator's tools.

**Symptom.** It exited with 0 and other batches.

**Cause.** Every fault up to the committed step counted as over, although the run pauses there before the departure.

**Fix.** A membership fault is over only once the committed pause has moved beyond it.

**Test.** tests/simulation/test_interruptions.py.

**Cost.** None.
