# Two stray quotes merged the rows between them

Found by an independent check of the labels reader. 0.3.0 has it too.

**Symptom.** With `"rotated` in one row's note and `tube 5"` in a later one, or two ditto marks, the rows after the first
quote were missing from the dataset, with no message.

**Cause.** That is valid CSV: one value with several lines.

**Fix.** Such a row is also split with its quotes as text. A labels file is refused if one of its lines then has all columns
and another image's path: one with an image's suffix, or of an existing file. Counting columns alone was rejected, because a
report's line `No mass, nodule, or effusion` has three.

A clinic's name has no such test. That list is refused if every line has all columns, and there are three or more, or the
quotes are ditto marks. Other stray quotes in adjacent rows cannot be detected: `North,"1 Main St` and `Springfield, IL"` is
an ordinary address. That is a known issue.

**Test.** `test_rows_between_stray_quotes_are_refused`, and `test_ambiguous_file_names_the_cause`.

**Cost.** One `stat` for each line of a multi-line value that has enough separators. A value that really holds a table of
image paths with as many columns as the file is refused.

An independent check found a further cost: a clinic list of two columns is refused if an address has three lines, each of which could be a row. The error names the line.
