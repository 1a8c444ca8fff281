# The lookup says both "used" and "not used" of one epoch

No case. Found by the independent history check, in one run.

**Symptom.** A client uploaded the epoch after the last one under two list digests, around a renewal. For a sample that the last step had borrowed, `gpsl audit --sample-id` listed the use, and also said "was not used up to step 452".

**Cause.** `_is_list_replaced` recognizes the superseded list only once a later epoch is reported.

**Fix.** An epoch uses a sample once, so a use in an epoch removes the answer "not used" for its other uploads. The exception is an index of the latest list, which can name another sample. It costs nothing.

**Test.** `test_superseded_upload_of_the_last_epoch_is_not_reported_as_unused`.
