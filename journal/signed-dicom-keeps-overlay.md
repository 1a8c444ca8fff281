# A signed DICOM image with excess bits kept its overlay

Case `signed_dicom_keeps_overlay`, a lead from an independent check of [the excess bits](dicom-values-beyond-bits-stored.md).

**Symptom.** With a BitsStored that is too small and an undeclared overlay, the image wrapped, or the overlay set its range.

**Cause.** Signed pixels kept either the declared bits or all 16.

**Fix.** Each width between them is tested for an overflow of the declared bits, and the smoothest such width is kept.
Without an overflow, the bits above HighBit are ignored, as PS3.5 8.1.1 requires.

**Test.** tests/data/test_dicom.py. 192 variants of a CT image with valid tags and an overlay keep exactly their 12 bits, and
pydicom's 51 readable sample files decode as before. **Cost.** Up to one pass for each unused bit, if such a bit is in use.
