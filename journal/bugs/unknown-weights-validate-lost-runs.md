# After a state loss, unknown weights were judged by the last run alone

Case `unknown_weights_after_state_loss`. Found by a review of the manual.

**Symptom.** A second run validated on samples that the first had trained. After a state loss, a run from the first one's weights validated on them too.

**Cause.** The client gets one summary from the ledger, and that covered only its own run.

**Fix.** A run's first inventory compares the earlier histories with its training data. If one has another sample, the summary says so, and has a second set of bucket digests without the validation samples that such a run may have trained on.
Weights other than that run's export use the second set, and admit no new sample.

**Rejected.** Sending the summaries of all runs: ordinary growth changes every bucket of an older one, so all samples would be skipped.

**Limit.** A run that was itself lost is not compared, so a second state loss forgets it. A client of 0.5.0 writes no such summary.

**Test.** `test_unknown_weights_skip_the_samples_of_all_lost_runs` and `test_unknown_weights_keep_the_samples_that_no_lost_run_has_trained`.

**Cost.** Each run reads the earlier histories once. A summary has up to 256 more bytes, and each omitted sample costs its bucket. Not measured.

**Two more forms,** found by an independent test of this fix. An epoch after the loss stored a history, which was then used without the second set (`epoch_after_state_loss_validates_trained_samples`). And only a run's first validation samples were compared (`grown_validation_before_state_loss_validates_trained_samples`).
The second set now also restricts a stored history. If an earlier run has other training samples, each inventory with a new validation sample or group reads the earlier histories again.
Tests: `test_epoch_after_a_state_loss_does_not_hide_the_earlier_runs` and `test_validation_samples_of_a_later_epoch_are_compared_with_the_earlier_runs`.

**A run without validation** skipped the comparison, so its summary admitted all new samples (`run_without_validation_hides_lost_runs`, from a second independent test). Such a run now also reads the earlier histories once.
Test: `test_run_without_validation_does_not_hide_the_earlier_runs`.

**An uncommitted first inventory.** Two histories of a randomized test validated a trained sample. Each had a first inventory that did not commit, samples that then moved to validation, and a state loss.
`_find_earlier_run_keys` took the uncommitted version for proof that the earlier histories had been compared. Only a committed one counts now.
Test: `test_uncommitted_first_inventory_does_not_hide_the_earlier_runs`.
