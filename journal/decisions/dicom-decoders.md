# Decoders for compressed DICOM

pydicom alone cannot read JPEG Lossless or JPEG-LS, so a clinic whose archive uses either had no readable sample.

A decoder must also survive corrupt input, because a corrupt file may cost only its own sample. Each candidate
decoded damaged copies of one 64 x 48, 12-bit frame, each in a forked process with a 1 s timeout. A quarter of the
copies were truncated, and the others had one random byte replaced.

| Plugin | Licence | Format | Copies | Decoded | Exception | Crash or timeout |
| --- | --- | --- | --- | --- | --- | --- |
| python-gdcm 3.2.6 | Apache-2.0 | JPEG Lossless | 2,000 | 1,078 | 914 | 3 SIGSEGV, 5 SIGABRT |
| python-gdcm 3.2.6 | Apache-2.0 | JPEG-LS | 2,000 | 163 | 1,833 | 4 SIGABRT |
| pylibjpeg-libjpeg 2.5.0 | GPL-3.0 | JPEG Lossless | 200 | 160 | 40 | 0 |
| pyjpegls 1.5.1 | MIT | JPEG-LS | 200 | 15 | 146 | 39 timeouts |

GDCM is the only one of them that has a permissive licence and reads JPEG Lossless. Its first 200 copies of each
format showed no crash, which suggested that it was safe in the client's process. 2,000 showed otherwise. A
restarted client would be asked for the same sample and crash again, until it was dropped.

Compressed files are therefore decoded in a child process, which is replaced after any failure. Medians of 7 runs
for a 2,500 x 2,500, 12-bit phantom, on one core:

| Format | Decoding alone, in the same process | Through the child, with resizing to 224 x 224 |
| --- | --- | --- |
| JPEG Lossless | 296 ms | 303 ms |
| JPEG-LS | 358 ms | 378 ms |

The first image took 0.5 s longer, for the start of the child. The formats have no checksum, so damage that still
decodes is not detected. The children now also resize, and run in parallel; see [image-dataset.md](image-dataset.md).

## From GDCM to imagecodecs

pydicom's plugins return a flat buffer, so a JPEG frame of 64 x 48 under a header of 48 x 64 loaded sheared, without
an error. HTJ2K had no installed plugin, and 12-bit lossy JPEG needed a GPL one.

| Option | Result |
| --- | --- |
| Parse each frame's header ourselves | Three parsers, and still no HTJ2K or 12-bit JPEG |
| Add pylibjpeg-openjpeg | HTJ2K only |
| One plugin over imagecodecs (BSD), which returns shaped arrays (chosen) | Every format, and 16-bit colour PNG, which Pillow reduces to 8 bits |

Wrong guess: that GDCM detects more damage. With one random byte of the entropy-coded data replaced, GDCM and libjpeg-turbo
each refused 2 of 150 lossless frames. libjpeg-turbo fills in a truncated frame silently, so the plugin requires its end
marker. A 2,500 x 3,000 JPEG Lossless file takes 77 ms instead of 231.

Of pydicom's 78 sample files, 50 loaded before and 51 load now. Two 12-bit JPEG files are new, and one differs because its
padding is now black. `MR_small_padded.dcm` is now refused: its excess of exactly one row cannot be told from a Columns
value that is too small by one.

Pixels are not shifted down to BitsStored, only cleared above HighBit. The scaling cancels the shift, and a file whose
HighBit is wrong keeps its precision. pydicom's lookup table functions index in the pixels' or the entries' type, which
overflows for signed and 8-bit tables, so tables are applied with `numpy.take`.

Swapped Rows and Columns stay undetected in uncompressed and RLE frames. The first is a valid file with the same bytes, and only
the correlation between rows could hint at the swap. An RLE run should end with its row, but the decoders accept runs that do not, and
with runs of 128 bytes such a file looks swapped whenever Rows is a multiple of 128. Neither guess was built.

## Every image in a child

Only large or compressed files went to a child, so `ImageFile.LOAD_TRUNCATED_IMAGES` in a Task applied to small files
alone. Overriding Pillow's settings around each call would have left pydicom's, and the warning filters. Now every image
takes one path. The cost is the round trip: a 320 x 390 JPEG takes 2.0 ms instead of 0.9.
