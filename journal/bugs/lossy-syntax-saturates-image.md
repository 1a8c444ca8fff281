# A JPEG 2000 image with a small BitsStored was saturated, and an inverted RGB image trained as a negative

Cases: `small_bits_stored_saturates_jpeg_2000`, `rgb_dicom_ignores_inverse_shape`. Found by an independent test of the image data.

**Cause.** Under a syntax that may be lossy, every value beyond BitsStored counted as a decoder's overshoot. Colour images returned before the presentation shape was read.

**Fix.** Values are clipped only if they leave the range by at most an eighth of it on average. Otherwise unsigned ones keep the bits into which they carry,
and over 5% of signed ones are an error that names the tag. The inversion applies to colour and palette images too.

**Failed attempt.** Raising for all bits that do not carry dropped images with a marker or an overlay, as an independent test showed.

**Cost.** An image that exceeds its range by less than that is still clipped there, because a lossy frame does the same.

**Tests.** `test_too_small_bits_stored_saturates_no_frame_of_a_lossy_syntax` and `test_inverse_shape_applies_to_colour` in tests/data/test_dicom.py.
