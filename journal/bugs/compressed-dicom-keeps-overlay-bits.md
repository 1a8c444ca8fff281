# Compressed DICOM frames kept their overlay bits

Case `compressed_dicom_keeps_overlay_bits`, found by an independent test of the data loading.

**Symptom.** The anatomy of a losslessly compressed copy spanned 0 to 0.12.

**Cause.** Unsigned JPEG frames skipped the masking above HighBit.

**Fix.** They are masked like uncompressed pixels.

**Test.** `test_overlay_bits_of_a_compressed_frame_are_cleared` in tests/data/test_dicom.py.

**Cost.** None.
