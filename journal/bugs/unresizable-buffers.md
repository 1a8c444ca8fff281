# Saving a state made buffers unresizable

`unresizable_buffers`, found by an independent, model-run test of training.

- **How it showed:** Quantization-aware training failed before step 1.
- **Cause:** `Tensor.numpy` forbids `resize_` on the tensor's storage.
- **Fix:** The bytes are read through a DLPack alias, which has a storage object of its own and copies nothing.
- **Test:** `tests/model/test_unusual_state.py`.
