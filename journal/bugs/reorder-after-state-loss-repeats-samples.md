# Without its state directory, a client without ids repeated samples

Case `reorder_after_state_loss_repeats_samples`, found by an independent test of the sample lists.

**Symptom.** A client lost its state, and its table came back partly reversed. Dozens of samples trained twice, without a drop.

**Cause.** A missing use log counted as an empty one, and up to 4 of the 8 content probes may differ.

**Fix.** An inventory appends a hash of all inputs, in list order, to its content probes. A client whose use log does not reach back to that inventory continues only if it gets the same hash.
That stays so for the rest of the epoch, and also holds for the samples that a last step has borrowed. For an allocation of 0.5.0, all 8 probes must be equal.

Requiring all 8 probes would pass the case, but not an exchange of two other rows. A sum of random projections would tolerate another processor's rounding, but misses rows that differ only in a small column.

**Test.** `test_client_without_its_state_refuses_any_exchange_of_two_rows` and its neighbors in tests/client/test_sample_order.py.

**Cost.** A dataset without ids is loaded once more at each inventory, for at most 15 s or 5% of `departure_timeout_s`. A slower one has only a random part hashed.
A replaced host that computes the inputs with other rounding departs until the next epoch. Not measured.
