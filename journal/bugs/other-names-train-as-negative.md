# More names in a findings column trained as negative

Found by an independent check of the labels reader. 0.3.0 has it too.

**Symptom.** `Effusions` and `Left effusion` were negative for `Pleural Effusion`. So were `Fehler:502`, `#####`, `#ERROR`,
`unlabeled`, `not reported` and `indeterminate` for every class.

**Cause.** A name that is not recognized counts as a finding outside the Task's classes.

**No general rule was found.** Each of these breaks a valid file:

| Rule | Counterexample |
| --- | --- |
| Refuse or mask every other name | ChestX-ray14 with fewer than 14 classes |
| Refuse a name that shares a word with a class | `Pleural_Thickening` beside `Pleural Effusion` |
| Refuse one that shares its last word | `Pericardial effusion`, which differs from `Left effusion` only in meaning |
| Refuse one that is spelled almost like any of its words | `Pleural cap` is 82% similar to `Pleural` |
| Refuse a rare name | `Hernia` in a small clinic; `unlabeled` may be frequent |
| Mask every name with `#`, or with a colon and a number | `#NOF`, `ICD:511` |

An exact rule needs the Task to list the other findings, which would be a new argument that existing Tasks lack.

**Fix, in part.** A name that is spelled almost like a class's last word is an error, as that word itself was. One that
contains the word is a warning. The six other cells are unknown. Synonyms and other words for unknown are a known issue.

**Test.** tests/data/test_labels.py. `test_synonym_of_a_class_or_of_unknown_is_not_negative` is an expected failure.

**Cost.** A distinct finding that is spelled almost like a class's last word must be renamed.

**Later.** 2f68eabd changed this code, and removed `test_synonym_of_a_class_or_of_unknown_is_not_negative`.
