# A signed JPEG frame with HighBit 15 lost its sign

A lead from an independent test of the decoders.

**Symptom.** With BitsStored 12 and HighBit 15, the darker half of a lossless JPEG or JPEG-LS image became its brightest.

**Cause.** The sign was taken from HighBit, but the values of a JPEG frame start at bit 0.

**Fix.** The frame's own header decides. A frame of at most BitsStored bits has its sign in bit BitsStored - 1, and a signed JPEG 2000 frame keeps its values.
A wider unsigned frame whose values fit in BitsStored, use its highest bit and use the bits below the declared ones is ambiguous. It is unreadable, with an error that names both tags.

**Failed attempt.** Deciding by the values alone wrapped a signed JPEG 2000 frame of 16 bits with values from 0 to 3000, as an independent test found.

**Cost.** Three passes over each signed compressed image with such a HighBit. **Test.** `test_signed_jpeg_frame_starts_at_bit_0_whatever_the_high_bit` and the next two in tests/data/test_dicom.py.
