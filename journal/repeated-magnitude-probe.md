# The magnitude probe made a small client's epoch 40% more expensive

CI found it: `test_calibration_measures_the_cpu_time_of_the_clients` measured 8.3 ms for a sample of 5 ms. The probe of
skewed-column-blocks-run.md loaded 256 of the client's 640 samples again in every epoch.

A client now keeps the probe's result while its list digest, its content probes and their magnitude are unchanged.
Test: `test_input_magnitude_is_probed_again_only_if_the_data_has_changed`. Cost: a change to other rows alone shows in the
reported magnitude only after a restart. Every trained input is still compared with the limit.

The calibration then gave 6.4 to 6.6 ms on a loaded machine, and 0.3.0 gave 5.9. Counting the loads on real processes showed
that the test's expected value was wrong as well: the checks of repeatability, order and content load 126 samples in each
epoch, so the true cost is 5.98 ms. The test now expects that, with its former tolerance of 1.5 ms. It still fails with the
repeated probe. An independent check noted that its ceiling no longer bounds the probes' cost, so the test of the probe counts the loads.
