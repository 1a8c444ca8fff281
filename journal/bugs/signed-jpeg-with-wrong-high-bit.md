# Open: a signed JPEG frame with HighBit 15 loses its sign

A lead from an independent test of the decoders.

**Symptom.** With BitsStored 12 and HighBit 15, the darker half of a JPEG, JPEG-LS or HTJ2K image becomes its brightest.

**Cause.** The sign is taken from HighBit, but the values of a JPEG frame start at bit 0.

**Attempts, undone.** Independent tests found that each broke images with values from 0 to 3000 and the same tags, which 0.5.0 decodes correctly.

1. Deciding by the values alone wrapped a signed JPEG 2000 frame of 16 bits.
2. Deciding by the frame's header wrapped a lossless JPEG frame of 12 bits, and refused an unsigned frame of 16 bits as ambiguous (case `signed_jpeg_above_2047_is_dropped_or_wrapped`).

Both kinds of image have the same tags and headers. The continuity of neighboring pixels could tell them apart, but was not tried.

**Test.** `test_signed_jpeg_frame_starts_at_bit_0_whatever_the_high_bit` (`xfail`) in tests/data/test_dicom.py. The next two tests cover the attempts' bugs.
