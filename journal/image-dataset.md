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

## Blank and -1

Common policies map -1 to 0, map it to 1, or mask it. The first two invent a label. With clinics that do not
annotate a class at all, blank as 0 would teach the model that the finding is absent there. Both are masked.
The mask is -1 and not NaN, because the coordinator refuses non-finite labels.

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
