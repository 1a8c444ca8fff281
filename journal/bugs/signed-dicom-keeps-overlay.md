# A signed DICOM image with excess bits keeps its overlay

Case `signed_dicom_keeps_overlay`, a lead from an independent check of [the excess bits](dicom-values-beyond-bits-stored.md).

**Symptom.** With a BitsStored that is too small and an undeclared overlay, the image wraps, or the overlay sets its range.

**Cause.** Signed pixels keep either the declared bits or all 16.

**Failed attempt, undone.** The smoothest width between them was kept. An independent check showed that this wrapped a metal implant
and the padding of a file without an overlay (`signed_dicom_wraps_extreme_values`), which needs only one wrong tag.
No exact rule exists: a sharp extreme value and a value with an overlay bit can be the same 16 bits.

**Fix in 0.5.0: no guess.** After declared overlays are masked, the bits above HighBit must all be zero or all be the sign. Otherwise the
image is unreadable, and the error names the tags. The comparison of neighbors is deleted.

**Cost.** The 12 wrongly decoded test images are refused, and so are 18 that the guess decoded correctly: 14 with only an undeclared overlay,
and 4 with only a too small BitsStored. They are dropped on record, within the drop guard. Unsigned images, which nearly all radiographs are, are unchanged.

**Tests.** tests/data/test_dicom.py.
