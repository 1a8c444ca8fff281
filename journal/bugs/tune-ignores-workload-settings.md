# Tuning departed from its documented candidates

Found by an independent test of the operator's tools.

**No delays.** `gpsl tune` printed 16 x 1 instead of 1 x 1, because longer windows save the modelled time of commits. A
workload without round trips, bandwidth limits and stalls now gets 1 x 1 at once, at the cost of that saving.

**`trial = false`.** It was reset with the schedule's keys, so the printed settings could enable a trial that the
operator had excluded. It now holds for every rehearsal, and is printed with the automatic schedule.

**Depths.** The ramps took their depths from the controller's constants, 2 and 3, and the documented 4 was never tried.
They now have depths of 2, 3 and 4, which adds up to half to the time of modelling them.

**Tests.** One for each in `tests/planning/test_tune.py`.
