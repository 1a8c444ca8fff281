# After a state loss, one damaged sample made a client depart

Case `damaged_sample_drops_rebuilt_client`, found by an independent test of the order proof. No release has this bug.

**Symptom.** A client without ids lost its state and continued. Later in the epoch one sample became NaN, and after a restart the client left with `sample_list_changed`.

**Cause.** Its use log stayed incomplete, so every later process needed the same hash of all inputs.

**Fix.** After a successful proof, the client logs every proved sample as used, and the log counts as complete. A later process refuses a moved sample, and accepts a changed one.
Marking the log as complete without those entries would repeat samples after a reordering.

**Test.** `test_changed_sample_is_accepted_after_the_use_log_was_rebuilt` and `test_client_without_its_state_refuses_any_exchange_of_two_rows` in tests/client/test_sample_order.py.

**Cost.** After a state loss, the proved samples are loaded once more, singly if the dataset draws random numbers. For the rest of the epoch, a move of an unused sample is refused too. Not measured.
