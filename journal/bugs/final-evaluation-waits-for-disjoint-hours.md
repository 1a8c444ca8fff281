# A final evaluation waited without an end for a clinic whose hours lie outside the run's

**Case:** `final_evaluation_waits_for_disjoint_hours`, found by an independent test of the fixes of waits. The evaluation held the queue, and the status promised the clinic's return. No release had this bug.

**Cause.** The clinic's timer ran only within both its own hours and the run's.

**Fix.** In an evaluation, the hours of a client do not suspend its timer if they never overlap with the run's. The status says that they never do.

**Test.** `test_final_evaluation_times_out_a_client_whose_hours_lie_outside_those_of_the_run`.
**Cost**, not measured: the result lists that clinic as missing, unless the hours change before the timeout.
