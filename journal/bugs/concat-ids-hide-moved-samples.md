# The ids of a `ConcatDataset` hid moved samples

**Case:** `clients_moved_images_validated` (`concat`), found by an independent test of the clients. Also in 0.3.0.

**Symptom.** Training concatenated two labels files. 5 trained rows moved to `validation.csv`, and were validated on. An overlap from the start passed too.

**Cause.** A `ConcatDataset` prefixes each id with its part's index, so `0/images/x` never matched `images/x`.

**Fix.** Both checks also compare the ids without those indices. The stored keys are unchanged.
Parts may number their samples independently, so that comparison is skipped for a move if both datasets have had one id, and for an overlap if two parts of a dataset have one.
It is skipped too for subsets of one `ConcatDataset` without a common directory: an independent check found that it refused a new part with the names of expired files (`concat_new_part_refused`).
That exemption first raised for ids in a NumPy array (`array_ids_beside_concat`).

**Tests.** `test_sample_cannot_move_into_or_out_of_a_concat_dataset`, `test_overlap_with_a_concat_dataset_is_refused_until_it_is_removed`.
**Cost.** A few more passes over the ids in each check.

**Open.** With independent numbering, an id without its index names several samples, so only the 17 fingerprints can show a move.
Comparing those ids anyway refuses valid data (`test_independently_numbered_parts_can_grow_and_shrink`). Test: `test_sample_of_independently_numbered_parts_cannot_move`.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
