# Labels that changed without a restart failed P5

Case `label_correction_without_restart_fails_audit`, found by an independent test of the audit.

**Symptom.** A clinic corrected 25% of its labels in mid-epoch, and the audit reported that the counts of a class "drift from their mean".

**Cause.** The class tests take the labels as fixed between restarts and changes of membership. Nothing records a label that changes before its sample is loaded.

**Fix.** After a rejected class, the audit replays each client's sample order from the seed. If all followed it, no label has influenced the order, and P5 is unverified.
A client that does not shuffle still fails, as do the tests of clients and deciles.

Rejected: starting a stratum at each `InvalidateRows`, which exists only for stored rows. Also a pass, because a rejected class may still be a bias that the other tests miss.

**Test.** `test_changed_labels_are_no_violation`, and `test_ranks_that_are_sorted_by_class_break_p5` for the opposite.

**Cost.** A second pass over the records, only after a rejection. Such a correct run exits with 1, as unverified.
