# An overflowed BatchNorm variance committed

`infinite_buffer_commits`, found by an independent, model-run test of training.

- **How it showed:** Every exported `running_var` was infinite.
- **Cause:** Buffers were checked only for NaN, because a mask is infinite.
- **Fix:** A buffer that began without positive infinities must not get any. Masks are negative, and a running minimum begins infinite or empty.
- **Test:** `tests/model/test_unusual_state.py`.
