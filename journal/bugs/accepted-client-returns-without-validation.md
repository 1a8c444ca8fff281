# An accepted client returned without its validation set

Case `accepted_client_returns_without_validation`, found by an independent check of a [fix](unmount-in-evaluation-prevents-return.md).

**Symptom.** With early stopping and a missing validation file, `gpsl run accept-loss` was undone at once: the client returned,
and the drop guard held the same evaluation again.

**Cause.** That fix let a client return after a validation outage, but a client checked only its training data before a return.

**Fix.** With early stopping, the offer to an accepted client has `requires_validation`. The client then returns once its validation set loads.

Rejected: no return while the evaluation is open, which only moves the second hold to the next evaluation.

**Test.** tests/client/test_return_offer.py.

**Cost.** One field in client protocol 4. A validation set that loads, but whose pass fails with an outage, still needs a second acceptance.

**A second form.** The client entered each new epoch with its training data alone, so a validation file that stayed missing needed an acceptance in each one (`missing_validation_file`, found by an independent test of the clients).
The run's state now keeps the acceptance until an evaluation covers that client. Until then its failure counts as an empty validation set: it trains, and each result lists it as missing.
Keeping it out of later epochs was rejected, because its training data is readable. The cost is one field in snapshot 8, and one more exception to the rule that such an evaluation covers all present clients.
Test: `test_missing_validation_set_needs_one_acceptance`.

**The final evaluation.** It ignored the acceptance, so its result was partial, and `export --best` chose an earlier step (`accepted_validation_failure_hides_best_checkpoint`, found by an independent test of that fix).
The acceptance now applies to every evaluation. Test: `test_accepted_validation_failure_does_not_make_the_final_result_partial`. The simulation's checker allows such a client to be missing only if it has failed for that step.
