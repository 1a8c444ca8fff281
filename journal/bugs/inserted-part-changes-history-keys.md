# Open: the split history misjudges the samples of inserted and nested parts

Found by an independent test of the fix in growth-moves-samples-of-other-part.md. 0.5.0 has all four cases, whose scripts are in tests/known_issues/cases/validation.

| Case | Symptom |
| --- | --- |
| `inserted_image_directory_skips_validation` | After a new directory that sorts first, most validation images are skipped, although none has changed sides. |
| `inserted_part_skips_all_validation` | After an insertion before parts with distinct ids, all validation samples are skipped. |
| `inserted_part_validates_trained_samples` | After an insertion before parts with equal ids, trained samples are validated. |
| `added_datasets_skip_untrained_samples` | With `a + b + c + d` and equal ids, most validation samples are skipped. |

**Cause.** If both datasets have one base, `list_sample_ids` adds the part's index at each nesting level to a sample's key. An insertion changes the keys, or gives a sample the key of another. Nested parts with the same sum of indices share their keys.

**Why it is open.** The keys are in the stored histories, in the ledger's summaries and in the files of 0.5.0. Under another key, a trained sample no longer matches its entry. No change was tried in code. These were rejected by analysis:
- Omitting the index for all histories. A stored key of part 0 is the plain id, so a trained sample of another part would inherit the admission of an equal id. For distinct ids, the upgrade itself would act as an insertion.
- Trying each offset against the stored keys. With equal ids, several offsets match.

**Recommended design.**
1. Add a `KeyKind` for new histories, and store it in the summary. A run keeps the kind that it began with, and one from initial weights keeps that of its lineage, as with `has_indexed_parts`.
2. Under that kind, an image's key has no index, since it has its directory. Any other key is a hash of the id and the position that `split_dataset` uses. That fixes the first and the fourth case.
3. Store a fingerprint of a few samples for each part, and follow a part that has moved. A part that matches none, at a position that has had another, counts as a removal of those samples. That fixes the other two.
