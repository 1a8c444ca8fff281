# An upgrade test failed on Intel CPUs

No case. Found by running the slow tests on another host; 0.5.0 and 467c9783 fail there too.

**Symptom.** The continuation of `30b5bc1-pipelined-unfinished` discarded its sealed window, and so had 198 steps instead of 204.

**Cause.** The test was wrong. An AMD host sealed that window, and the clients round its activations differently on Intel. A window that cannot be repeated unchanged must be discarded.
Three settings of `MKL_CBWR` did not give AMD's bits.

**Fix.** Only for that fixture, and only if the ledger records two classes of CPU, the test accepts one discard, at the step of the upgrade and within the schedule's staleness, with the matching counts of steps and drops. It then compares no weights.

**Cost.** None on the fixture's class of CPU.
