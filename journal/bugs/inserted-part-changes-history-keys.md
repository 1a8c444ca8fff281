# The split history misjudged the samples of inserted and nested parts

Found by an independent test of the fix in growth-moves-samples-of-other-part.md. 0.5.0 has all four cases.

| Case | Symptom | Now |
| --- | --- | --- |
| `inserted_image_directory_skips_validation` | After a new directory that sorts first, most validation images were skipped. | All are validated. |
| `inserted_part_validates_trained_samples` | After an insertion before parts with equal ids, trained samples were validated. | They are skipped. |
| `added_datasets_skip_untrained_samples` | With `a + b + c + d` and equal ids, most validation samples were skipped. | All are validated. |
| `inserted_part_skips_all_validation` | After an insertion before parts with distinct ids, all validation samples were skipped. | 6 of 54 are validated: the untrained ones of the former parts. The script stays. |

**Cause.** If both datasets have one base, a sample's key is the hash of its id plus an offset, which was the sum of its part's indices at all nesting levels. An insertion changed the keys, or gave a sample the key of another. Nested parts with the same sum shared their keys.

**Fix.** A nested part has a distinct offset. A run of 0.5.0 and its lineage keep the sums, which their summaries have.
A history stores each part's offset and its 4 lowest id hashes. For the last 32 parts other than `ImageDataset`s, it also stores the digests of those samples' inputs.
If a part's images or inputs are at another offset and no longer at its own, `follow_parts` rewrites the history's keys. A sample that is then not found loses its admission, or counts as removed.
Without that evidence the keys stay, so growth and a changed transform have no effect.
The ledger's summary has salted digests of the last part's probes. If that part has moved during a state loss, the summary admits nothing.

**Rejected.**
- Omitting the offset for all histories. A stored key of part 0 is the plain id, so a trained sample of another part would inherit the admission of an equal id.
- Trying each offset against the stored keys. With equal ids, several offsets match.
- Counting a part that matches no probe as removed. A changed transform would skip all samples.

**Limits.**
- `split_dataset` still moves the samples of a shifted part that is no `ImageDataset` (growth-moves-samples-of-other-part.md). Training ids are then removed, so the new part's samples are not admitted either.
- A move goes unnoticed if the probes' inputs change with it, or differ between loads under one seed. It also does if it affects none of the last 32 parts, or precedes the first inventory after an upgrade. With equal ids, trained samples are then validated: `test_insertion_with_a_changed_transform_validates_no_trained_sample` is an expected failure.

**Test.** tests/client/test_moved_parts.py.

**Cost.** Each inventory and evaluation of such a dataset loads up to 128 more samples, and stops after 1% of `departure_timeout_s`. `ImageDataset` parts load none. A summary has up to 53 more bytes.
