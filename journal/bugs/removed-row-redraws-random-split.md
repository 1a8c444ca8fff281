# A removed row redraws `random_split`, and validation skips most samples

Case `removed_row_redraws_random_split`, found by an independent test of corrected labels. It is open.

**Symptom.** 28 of 100 samples are validated, and the status names the skips. None of them has trained.

**Cause.** `random_split` of 399 rows is independent of that of 400, so only a quarter of the new validation samples is untrained. The last step borrows from the next epoch, whose load replaces the Task's validation dataset.

**Why it stays.** With a further epoch, the former validation samples do train, so skipping is the only right result. After the last epoch, the client would have to keep the former dataset, which a restart loses and the load cannot repeat without the removed row.
The result would then depend on timing. `split_dataset` has neither problem.
