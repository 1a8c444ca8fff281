# Ids such as `7.png` are trusted although they count rows

Case `numbered_ids`, found by a review of the manual.

**Symptom.** A Task built its ids from row numbers, and its rows were exchanged during a restart. 4 of 60 samples trained twice.

**Cause.** An id with a file suffix counted as a name, so the dataset had no use log.

**Attempt, undone.** Ids also needed the log if the first 256 differed only in one number that grew by 1 in each row. Really numbered files have the same ids, and are ordinary.
An independent test (case `numbered_files_depart_after_removed_duplicate`) deleted or corrected a trained duplicate among them. The log took that for a move, and the clinic departed. It also loaded each sample twice.

**Open**, each with an `xfail` test in tests/client/test_lost_state.py:

| Case | Why it stays |
| --- | --- |
| Ids such as `7.png` count rows that move | They equal numbered files with corrected inputs. |
| Image files exchange their names | A replaced image is a documented correction. A log would decode every augmented image twice, and read 15 s of images in each inventory. Not built. |
| A dataset that takes over 15 s to hash loses its log | Only a hash of all inputs shows that they are unchanged. That adds a pass over the dataset to each epoch boundary, for which all clients wait. Departing without one would drop unchanged data after each lost disk. Neither was built. |
| Samples or parts move and change at once | The data equals that after corrections in place, which must be accepted. |

**Test.** `test_numbered_files_may_lose_or_correct_a_used_duplicate` in the same file.
