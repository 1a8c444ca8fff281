# RLE frames loaded with swapped Rows and Columns

`swapped_rle_dimensions`, found by [a test of the decoders](../decisions/dicom-decoders.md). The image was sheared, without an error.

**Cause.** An RLE frame does not state its dimensions.

**Fix.** It is refused if its runs cross the header's rows, all fit rows of the other length, and one that could have continued
ends with such a row. The last condition excludes encoders that ignore rows. An uncompressed file with swapped tags equals a valid
file of the other shape, so no check can exist.

**Test.** tests/data/test_dicom.py. **Cost.** A scan of at most 64 KiB.
