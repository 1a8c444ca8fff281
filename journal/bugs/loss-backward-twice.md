# A loss's custom backward pass ran twice

`loss_backward_twice`, found by an independent, model-run test of training.

- **How it showed:** An in-place backward pass divided the gradient of each window's last step by B twice.
- **Cause:** Measuring the loss's curvature differentiates the step's own graph again.
- **Fix:** There is no measurement if the loss has a custom `Function` or a tensor hook. The curvature then follows from the loss's value, as for any loss without a second derivative.
- **Test:** `tests/model/test_backward_count.py`.
- **Rejected:** a second call of `compute_loss` would repeat its side effects, and a measurement after the real backward pass would still run hooks twice.
