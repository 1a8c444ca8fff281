# An accepted client returned without its validation set

Case `accepted_client_returns_without_validation`, found by an independent check of a [fix](unmount-in-evaluation-prevents-return.md).

**Symptom.** With early stopping and a missing validation file, `gpsl run accept-loss` was undone at once: the client returned,
and the drop guard held the same evaluation again.

**Cause.** That fix let a client return after a validation outage, but a client checked only its training data before a return.

**Fix.** With early stopping, the offer to an accepted client has `requires_validation`. The client then returns once its validation set loads.

Rejected: no return while the evaluation is open, which only moves the second hold to the next evaluation.

**Test.** tests/client/test_return_offer.py.

**Cost.** One field in client protocol 4. A validation set that loads, but whose pass fails with an outage, still needs a second acceptance.
The client enters each new epoch with its training data alone, so a validation file that stays missing needs one acceptance in each epoch, or `gpsl clients drop`.

**Open.** An independent test of the clients confirmed that (`missing_validation_file`: 3 acceptances in 3 epochs, each on record, as in 0.3.0).
A fix needs the same field in `InventoryRequest`, and would keep the client's readable training data out of every later epoch. It was not attempted.
Test: `test_missing_validation_set_needs_one_acceptance`.
