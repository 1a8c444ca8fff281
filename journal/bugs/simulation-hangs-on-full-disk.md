# A simulation waited for ever on a full disk

Case `simulation_hangs_on_full_disk`, found by an independent test of the operator's tools.

**Symptom.** It printed only that it waited for a leader.

**Cause.** A missing leader was a blockage only after a permanent fault of the workload.

**Fix.** It is one too if a replica reports a storage error. The case still hung in about one run of four, in which only the followers' writes
failed and the leader stayed. So a leader without a commit for 10 s is blocked too, if a replica reports a storage error and the other connected ones are no majority.
An independent check found that a first version counted an unreachable replica among those (`simulation_hangs_with_dead_follower`).

**Test.** tests/simulation/test_interruptions.py.

**Cost.** None.
