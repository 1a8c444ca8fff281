# A renamed directory redrew `split_dataset`

**Case:** `clients_moved_images_validated` (`resplit`), found by an independent test of the clients. Also in 0.3.0.

**Symptom.** A clinic renamed `images/` to `archive/` during a run. 12 of its 17 final validation images had been trained on.

**Cause.** `split_dataset` hashes the ids, which all changed. New ids match no stored key, and datasets with ids skipped the comparison of content.

**Fix.** If one dataset has lost ids, its 17 stored fingerprints are searched among the other's new ids.
Rejected: searching all rows, which would refuse a clinic that removes duplicates of training images from validation.

**Test.** `test_renaming_that_redraws_split_dataset_is_refused_until_it_is_undone`. The next three tests cover changes that stay valid.

**Cost.** After a removal together with an addition, up to 4,096 sample loads for each search, within a tenth of `departure_timeout_s` (at least 6 s). The client reports them as loading progress.

An independent check found three defects of that fix, which each have a test. A retention period searched all rows (`retention_search_slow`), and refused 4 of 900 small clients
with equal samples (`equal_rows_refused`). A transform's own generator hid a renaming (`private_generator_hides_renaming`).
If at most half of the ids are new, those rows are now searched first, and matches count only without duplicate inputs. So a partial renaming among duplicates is missed.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
