# The magnitude probe made a small client's epoch 40% more expensive

CI found it: `test_calibration_measures_the_cpu_time_of_the_clients` measured 8.3 ms for a sample of 5 ms. The probe of
skewed-column-blocks-run.md loaded 256 of the client's 640 samples again in every epoch.

A client now keeps the probe's result while its list digest, its content probes and their magnitude are unchanged.
Test: `test_input_magnitude_is_probed_again_only_if_the_data_has_changed`. Cost: a change to other rows alone shows in the
reported magnitude only after a restart. Every trained input is still compared with the limit.

The calibration then gave 6.4 to 6.6 ms on a loaded machine, and 0.3.0 gave 5.9. Counting the loads on real processes showed
that the test was wrong as well: the checks of repeatability, order and content load 126 samples whenever an epoch opens, which its
expected value omitted. Adding them to that value failed once under contention, at 8.0 ms, because a slow period holds few trained
samples beside one opening. The test now has an epoch that outlasts the measurement, and its original limits. The test of the probe
bounds the loads of an opening.
