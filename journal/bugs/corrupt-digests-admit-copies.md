# A corrupt digest file let copies of trained images into validation

Case `corrupt_digest_file_leaks_trained_images`, found by an independent test of the clients.

**Symptom.** After one flipped bit in `trained-images/RUN`, an evaluation had 60 samples instead of 20, without a warning.

**Cause.** The reader took every bad record for a torn last one, and discarded the rest of the file.

**Fix.** Anything but an incomplete last record is a gap, which a rewrite of the file keeps. Before an evaluation, a gap in the weights' lineage marks all training samples as lost,
and the client decodes them again, as after a state loss. If training samples were removed, it skips all validation images instead.

Rejected: waiting for the administrator, as for a split history. That would stop training for data that can be recomputed.

**Test.** `test_copies_are_skipped_after_the_digest_file_is_damaged`.

**Cost.** Each evaluation reads the digest files once more. Not measured. The records have format 2.

**Open.** A file that is deleted, or cut short, while the client is stopped is not noticed. Test: `test_copies_are_skipped_after_a_stopped_client_has_lost_its_digests`.

**Later.** That test passes now.
