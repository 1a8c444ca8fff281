# A corrected label gave a second sum

Case `second_sum_after_label_change`, found by an independent test of the privacy. The leader died after reading a sum, and a client restarted with
one corrected label. The difference of the window's two sums gave that sample's input. Only ledger entries had counted as changes.

A [seal](../decisions/failover-and-departure-skip-client-update.md) holds a checksum of the window's activations and labels, and no key is requested for a
repetition with another. A client restores the sealed labels from its records, so a correction costs nothing. With a replaced image, or without the records,
training waits. Replicating the labels with each seal would not need the records, but adds a blob to every window; that was not built.

Tests: `tests/client/test_sealed_labels.py`, and `test_sealed_window_with_other_activations_waits_until_they_are_restored`.
