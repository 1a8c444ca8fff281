# A zero-inflated column holds a run

An independent test of ordinary Tasks used a column that is 0 in 92% of the rows and thousands otherwise. It exceeded
`max_input_ratio`, because each client reported the largest input of only 8 samples.

A client now also probes up to 256 random samples, within 256 KiB of inputs and 1% of `departure_timeout_s`, and reports
their third largest input if that is larger. With their maximum, one corrupt value could raise a single client's own limit.
Every trained input is still compared with the limit. Test: tests/client/test_sample_defects.py.

Cost: those loads, which are one or two large images, whenever the data has changed (repeated-magnitude-probe.md). A corrupt value in over about 1% of the rows of most
clients now counts as their scale. A valid large value in under about 2% of the rows, or more in wide rows, can still
need `gpsl clients accept-inputs`.
