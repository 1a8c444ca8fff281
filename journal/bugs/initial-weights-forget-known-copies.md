# A state loss in a run from initial weights validated known copies

Case `state_loss_after_initial_weights_validates_known_copies`, found by an independent test of the split history. 0.5.0 has the bug.

**Symptom.** Run 1 skipped 10 validation images as copies of trained ones. Run 2 had its weights, and no longer the originals. After a state loss in its first epoch, run 2 validated the copies.

**Cause.** A summary omits the run's `copied_keys`, because a state loss also loses the pixel digests. A run began without any, so its first summary admitted the copies.

**Fix.** If a training sample of the source runs is gone, the first inventory with validation samples adds the `copied_keys` of the source runs, also after a move of their part. It adds only keys that it lists, so a removed copy has no effect. The keys change only the summary.

**Cost.** One more read of each source run's history. After a state loss, an inherited copy costs what the run's own do: the other samples of its bucket are skipped (24 of 35 were validated in the case), and no new sample is admitted.

**Limits.** A copy is not inherited if no evaluation of a source run has found it, or if that inventory does not list it. The summary omits it from the inventory after the run's own first evaluation of it.

**Test.** `test_copy_that_a_source_run_has_found_is_skipped_after_a_state_loss` and `test_copy_that_a_run_cannot_inherit_skips_no_image_after_a_state_loss`.

**Regression.** An independent test found `inherited_copy_skips_new_images_after_state_loss`: after a state loss, one inherited copy made evaluations skip all images that were added later, even if the copy had been corrected.
A run now inherits copies only if a training sample of its source runs is gone. The test is `test_corrected_copy_of_a_source_run_skips_no_new_image_after_a_state_loss`.
