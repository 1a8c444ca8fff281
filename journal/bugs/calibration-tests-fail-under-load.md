# The tests of the calibration failed under load

Found by CI, which refused a submission for `test_calibration_of_a_frozen_half_counts_only_the_trained_rows`: 12.20 s against a limit of 12.30.

**Cause.** It and its neighbour compared measured CPU times with those that their Task spent. One subtracted two runs, so the noise of a start-up entered in full.
Three forecast tests in the same file used costs from the real clock.

**Fix.** The tests still run real processes, but the calibration's clocks count the Task's loads, and the run pauses at the edges of each period.
Three runs under a load of 60 gave 10.000 and 11.000 ms a sample each time, so the tolerances went from 30% and 40% to 10% and 20%.
Each real CPU reading must lie between two readings of psutil. The forecast tests all use the injected clock.

**Cost.** None for the product.

**Tests.** tests/planning/test_calibration.py.
