# DICOM values two bits beyond BitsStored still wrapped

`dicom_two_excess_bits_still_wrap`, found by an independent test of [the first fix](dicom-values-beyond-bits-stored.md).

**Cause.** Where the tested bit fell by carrying into the next one, the edge counted as an overlay's.

**Fix.** An edge is a change by 1 of all bits from the tested one upward.

**Test.** tests/data/test_dicom.py. **Cost.** None.
