# The dropped count of a run that stopped early depended on timing

Case `early_stop_drops_depend_on_timing`, found by the design's own review (unreadable-samples.md).

**Symptom.** With a quarter of the samples unreadable, 12 simulated timings of one run gave 9 sets of dropped samples
for the same 12 steps.

**Cause.** The windows after a checkpoint open during its evaluation, and their unreadable samples were dropped if the
reports arrived before its result.

**Fix.** Such a report is held until the result, and its request is then repeated. After `gpsl run stop`, the last step
itself depends on timing, and so does the count.

**Test.** tests/simulations/cluster/test_stopped_drops.py.

**Cost.** One more request for such a window.

**Failed attempt.** The held report first counted as progress, so a client that failed an earlier window never timed out (seed 43001028 of the cluster simulation).
