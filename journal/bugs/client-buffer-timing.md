# A server-side step changed a client-side buffer at a random time

`client_buffer_timing`, found by an independent, model-run test of training.

- **How it showed:** Two undisturbed runs differed by 0.1.
- **Cause:** The server half runs ahead of the client-side updates by a number of steps that depends on timing.
- **Fix:** With a depth above 1, the client-side tensors and parameter groups must be unchanged between two updates, or the run stops by name. At depth 1 such a Task works as before. A replaced tensor never reached the clients, and is refused at any depth.
- **Test:** `tests/replica/trainer/test_parameter_structure.py`.
- **Cost:** one copy and one comparison of the client-side weights for each window.
