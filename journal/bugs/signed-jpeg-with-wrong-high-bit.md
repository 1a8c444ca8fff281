# A signed JPEG frame with HighBit 15 lost its sign

A lead from an independent test of the decoders.

**Symptom.** With BitsStored 12 and HighBit 15, the darker half of a lossless JPEG or JPEG-LS image became its brightest.

**Cause.** The sign was taken from HighBit, but the values of a JPEG frame start at bit 0.

**Fix.** Signed values that fit in BitsStored, and use the bits below the declared ones, have their sign in bit BitsStored - 1.

**Cost.** Three passes over each signed compressed image. **Test.** `test_signed_jpeg_frame_starts_at_bit_0_whatever_the_high_bit`.
