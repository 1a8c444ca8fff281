# DICOM values beyond BitsStored wrapped to black

`dicom_values_beyond_bits_stored`, found by a review of the clients' code. So did the overshoot of a signed lossy frame.

**Cause.** Every bit above HighBit was taken for an overlay.

**Fix.** A bit of unsigned pixels is kept if, at most of its changes between neighbors, the lower bits jump the opposite way by
over half their range, and no overlay declares it. Signed lossy frames are clipped. No file is refused, and pydicom's 63 readable
sample files decode as before. Other signed pixels keep all bits if their range fits neither encoding of BitsStored, with or without
sign extension, and wrapping would triple most of the differences between neighbors that it changes.

**Test.** tests/data/test_dicom.py. **Cost.** One more pass over the pixels. An undeclared overlay that covers exactly the black
areas of a bright image turns them white.
