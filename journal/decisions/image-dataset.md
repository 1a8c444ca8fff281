# The image dataset and its CSV reader

## Intensity scale

8-, 12- and 16-bit copies of an image must load alike, or the model learns each clinic's export format.

| Option | Result |
| --- | --- |
| Divide by the maximum of the data type | A 12-bit image in a 16-bit PNG is 16 times too dark. |
| Divide by the maximum of the declared depth | Works for DICOM (`BitsStored`), but such a PNG declares 16 bits. |
| Infer the depth from the brightest pixel | A dark 12-bit image is taken for 11 bits, and its 8-bit copy is not. |
| Scale each image from its minimum to its maximum (chosen) | 20 encodings of one test image agree within 0.51/255, or 2.5/255 for JPEG. |

Only the last was built; the others fail by construction. The costs are in docs/data.md: absolute intensity is
lost, and a bright marker reduces contrast. The DICOM VOI window is ignored, because a PNG copy has none.

Pillow decodes a PNG without checking the checksums of its pixel data, so the loader calls `verify` first.

Scaling cancels a linear rescale except for its sign, so only the sign of `RescaleSlope` is read. Applying the
rescale had made a file with empty rescale tags unreadable, and one with a slope of 0 black.

## Decoding on several cores

The client decoded one image at a time between its model passes. With 2,500 x 3,000 files that was most of its
work: 0.1 to 1.3 s an image, against about 60 ms for ResNet-18's forward and backward passes up to `layer1`. Milliseconds
for each image, on a loaded 32-core host:

| Change, alone | 12-bit DICOM | The same with a rescale | RGB JPEG | JPEG Lossless | 320 x 390 JPEG |
| --- | --- | --- | --- | --- | --- |
| None | 75 | 134 | 241 | 346 | |
| glibc keeps freed buffers, as in gpsl's child processes | 25 | 69 | 158 | 317 | |
| Conversion in strips of rows, and only the rescale's sign | 82 | 80 | 63 | 329 | |
| Strips and glibc's setting, serial / 4 threads (failed) | 30 / 29 to 36 | | | 264 to 292 / 90 to 143 | 0.8 to 1.2 / 3.0 |
| Strips, and 4 child processes for large files (chosen) | | 12 | 16 | 92 | 0.7 to 0.8 |

Wrong guess: Pillow and NumPy release the GIL, so threads would scale. They gained nothing on uncompressed DICOM
and made small files three times slower. A child also returns only the resized image, and has the allocator
setting. Files under 128 KiB stay in the client's process. Setting the allocator there as well, with `mallopt`,
gave no clear gain for the model passes (57, 88, 66 ms against 54, 56, 70 ms), and was removed.

`load_batch` or PyTorch's `__getitems__` would have bypassed a subclass's `__getitem__`, so the dataset gets a hint,
`prefetch_samples`, and is then indexed as before. Transforms stay in the client's thread, in order. The decoding
timeout starts after the file is read: otherwise stalled storage would drop intact samples.

Seconds through the commands on 4 cores, old and new alternately, with about 4 s of start-up in each `--check`:

| Command | Old | New |
| --- | --- | --- |
| 3 training steps of 32 JPEG Lossless files, a small CNN, identical weights | 31.5, 40.1, 34.6 | 7.2, 8.1, 7.4 |
| `gpsl client --check`, 128 uncompressed files | 14.9, 16.9, 16.0 | 5.8, 6.0, 5.4 |
| The same, 48 JPEG Lossless files | 24.7, 23.3, 22.6 | 9.2, 8.9, 8.0 |
| The same, 24 JPEG 2000 files | 19.5, 22.5, 25.0 | 13.4, 16.6, 13.8 |
| The same, 5,000 small JPEG files | 16.5, 9.6, 9.8 | 12.9, 10.5, 9.3 |
| The same, 40,000 PNG files of 16 x 16: the size test and the strips cost 0.1 ms each | 21.4, 20.4, 21.1 | 26.3, 24.9, 24.9 |

The cache that spares the backward pass a second decoding evicted its oldest entry, which is the next one needed.
It now refuses new entries when full, and holds 512 MiB instead of 128: 891 images of 3 x 224 x 224.

## Blank and -1

Common policies map -1 to 0, map it to 1, or mask it. The first two invent a label. With clinics that do not
annotate a class at all, blank as 0 would teach the model that the finding is absent there. Both are masked.
The mask is -1 and not NaN, because the coordinator refuses non-finite labels.

CheXpert writes `No Finding` as 1 or blank, so that class had no negative. Taking blanks as negative in every column
without a 0 would invent labels at a small clinic, where a rare class has no 0 by chance, and refusing such a column would
stop that clinic. So the rule is tied to the name, `blank_label` states the meaning for the rest, and only a file with no
negative at all is refused.

The loss divides by all entries, not by the known ones. A sample's weight is then independent of its batch, and
a fully masked batch gives 0 instead of 0/0.

## CSV

`csv.Sniffer` infers the separator from character frequencies, which a title row or a single column defeats.
The reader knows the required column names, so it takes the line and separator that match them. A run over 148
generated variants of three sample files found two defects:

- `St. Mary’s` with a typographic apostrophe was a different client than `St. Mary's`. Names are now normalized.
- `0E+00` was refused. Labels are now parsed as numbers instead of matched against patterns.

Taking the first matching line was wrong too: the title `Client,Network` matched the alias `client` of the
`name` column, and the real header became a clinic. The best-matching line now wins, and a tie is an error.

A path listed twice was always an error. Appending an overlapping export then stopped the clinic at the next epoch,
and the drop guard held the whole run. A repeat with the same labels is unambiguous, so it now counts once.
