# A signed DICOM image with excess bits keeps its overlay

Case `signed_dicom_keeps_overlay`, a lead from an independent check of [the excess bits](dicom-values-beyond-bits-stored.md). Open.

**Symptom.** With a BitsStored that is too small and an undeclared overlay, the image wraps, or the overlay sets its range.

**Cause.** Signed pixels keep either the declared bits or all 16.

**Failed attempt, undone.** The smoothest width between them was kept. An independent check showed that this wrapped a metal implant
and the padding of a file without an overlay (`signed_dicom_wraps_extreme_values`), which needs only one wrong tag.
No exact rule exists: a sharp extreme value and a value with an overlay bit can be the same 16 bits.

**Tests.** tests/data/test_dicom.py has the extreme values, and the overlay as an `xfail`.
