# The planned time depended on the outages of a few minutes

Case `plan_extrapolates_one_outage`, found by an independent test of the operator's tools.

**Symptom.** For 100 clients and 213,684 exact steps, `gpsl plan` printed 36.3, 20.6 and 63.9 hours for three seeds.

**Cause.** The timing model simulates 2,000 windows and scales their time. Those covered 12 minutes, so an outage counted 0 or 107 times.

**Fix.** A shortened run is simulated without the stall tables whose median is 30 s or more. Their traces are then replayed over
the whole run, with the same timeouts. The three seeds give 30.7, 23.6 and 32.0 hours. Without computation costs, they are within 9% of
a simulation of all windows, and three runs of 900 clients are within 4%.

**Test.** `test_scaled_series_waits_for_the_outages_of_the_full_one` in tests/planning/test_timing.py.

**Cost.** In a shortened run, the model omits the windows that train again after such an outage.
