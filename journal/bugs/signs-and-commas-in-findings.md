# `-1` loaded as the class `1`, and "Fracture, healed" as `Fracture`

Cases: `unknown_finding_loads_as_class_one`, `declared_finding_with_comma_is_positive`. Found by an independent test of the image data.

**Cause.** Names were compared without any hyphen, and a cell was split at each separator before the declared names were tried.

**Fix.** A sign, and a delimiter between two digits, are part of a name's key, which also separates `T1-2` from `T12`. The longest declared name wins over a split.

**Cost.** A cell that spelled a declared `T12` as `T1 2` is now an error that names it.

**Tests.** `test_signs_and_separators_within_a_name_count` in tests/data/test_labels.py.
