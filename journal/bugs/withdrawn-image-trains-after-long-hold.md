# A withdrawn image trained after a long hold

Case `withdrawn_image_trains_after_long_hold`, found by an independent test of the clinics' data.

**Symptom.** With trainable client layers, an image trained 11 minutes after its deletion, when the drop guard released its window.

**Cause.** Rechecks covered only stored rows.

**Fix.** The client keeps a checksum of each chunk that it sends. The leader names the windows that have waited for half an interval, and the client loads their samples again. A difference starts a new attempt,
through the same stages as any change of rows, so a sealed window is first unsealed or committed. An exposed window is not checked.

**Rejected.** An expiry at the leader: a window whose uploads take longer than the interval would never train. For the same reason, a dataset whose loads never repeat reports no change.

**Cost.** Not measured. One checksum of the inputs in each forward pass, and at most a tenth of a client's time while windows wait. A client that restarts during a hold has no checksums, which costs one new attempt.
Two new messages, which a client of 0.5.0 ignores.

**Test.** tests/client/test_waiting_samples.py, and tests/simulations/cluster/test_waiting_samples.py for a wait for rows, for gradients and for the key.
