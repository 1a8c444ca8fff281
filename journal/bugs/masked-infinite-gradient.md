# A NaN that ReLU masks paused the run

Case `masked_infinite_gradient`, found by an independent test of the training. The gateway paused the run for any activation gradient that was not finite.
But a root mean square after a ReLU has one for every channel of zeros, and ReLU's backward pass replaces it with 0.

The gateway now sends such rows. It pauses the run only if that client then reports a weight gradient that is not finite, so the client is
not blamed. Test: `tests/end_to_end/test_masked_gradient.py`.

A quantized `gradient_dtype` needed [a code for NaN](quantized-nan-spreads.md).
