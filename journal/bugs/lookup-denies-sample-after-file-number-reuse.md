# The lookup denied a use after the records were moved and the client restarted

Case `lookup_denies_sample_after_file_number_reuse`, found by the independent history check.

**Symptom.** After the records were moved away from a running client, the lookup named `samples-000000` as missing. After a restart it denied the use of a trained sample, and merging the records overwrote a file.

**Cause.** A new process took the lowest free file number, and so filled the gap that showed the loss.

**Fix.** A writer continues after the highest number. When a client restores its directory, it at once starts a file of each kind that it had, so the gap exists before any restart. Merging the records closes the gap.

**Test.** tests/client/test_record_files.py. The simulation has no record files.

**Cost.** One directory listing for each new file.

**Later.** An independent test (`merged_records_collide_after_restart`) restarted the client before its next write, so it numbered from 0 again, and a merge omitted files.
A directory with `lost-records` now numbers from 500,000: `test_records_after_a_state_loss_merge_with_the_former_ones`. After a second loss in one run, the names can still be equal.
