# Inverted 32-bit DICOM pixels lost their precision

Case `monochrome1_32_bit_loses_precision`, found by an independent test of the clients.

**Symptom.** An image had 17 of its 4,096 grey levels.

**Cause.** The bitwise inversion moved the values next to 2**32, where float32 has steps of 256.

**Fix.** Unsigned pixels are subtracted from their maximum.

**Test.** `test_inverted_32_bit_pixels_keep_their_precision` in tests/data/test_dicom.py.

**Cost.** None.
