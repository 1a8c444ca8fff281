# Packs kept the per-sample results of a deleted run

**Case:** `delete_keeps_sample_results`, found by an independent test of the operator's commands. After `gpsl run delete`, a pack still had every validation label.

**Cause.** A shorter version of a pack left the end of the earlier one. And a pack stays while a blob that moved out of it is referenced, together with the pack's released blobs.

**Fix.** A write pads the pack with zeros up to the end of its previous content. The released blobs of an expired pack that stays are overwritten with zeros, and a pack in which that fails is deleted.

**Rejected.** Deleting such a pack breaks a slow copy of an idle directory (`paused_backup_lacks_blobs`). Truncating at each write would allocate blocks again in later commits.

**Failed attempt.** Marking a pack only at a release missed the blobs that were released before a restart. The randomized test found that. Every pack of an earlier process is now erased once.

**Test.** `test_no_file_keeps_the_bytes_of_a_released_blob`. **Cost (not measured).** A pack's write is as long as its previous content, and each erased blob takes one background write.
