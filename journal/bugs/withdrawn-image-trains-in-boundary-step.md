# A withdrawn image trained in the boundary step

Case `withdrawn_image_trains_in_boundary_step`, found by an independent test of the clinics' data.

**Symptom.** An image trained 45 s after its deletion, while the next epoch had waited for another client. The delay had no limit.

**Cause.** The epoch's tail is loaded before the next epoch, and had no expiry.

**Fix.** After 30 s, the tail is compared with a new load from its dataset. Only a difference discards it, so an unchanged tail costs no `load_dataset` call.

**Cost.** Not measured. One more load of the tail after a slow inventory round.

**Test.** tests/client/test_waiting_samples.py.
