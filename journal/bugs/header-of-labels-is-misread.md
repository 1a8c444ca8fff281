# A wrapped header cell hid the patient column, and a title replaced the header

Cases: `wrapped_header_leaks_patients`, `title_row_replaces_header`. Found by an independent test of the clients.

**Cause.** Each physical line was tried as the header, so `"Patient` with a line break became a title, and validation counted trained patients. A title with the cells
`Image` and `Findings` was taken for the header of a findings column.

**Fix.** A row whose line breaks are all within quoted cells is one candidate, which replaces its lines unless one of them matches better. A byte order mark below a title, or in a repeated header, is ignored. A header of findings is a title if its first row's path is the name of a path column.

**Failed attempt.** Counting quotes joined a header and a row that both end in an inch mark, and lost the row. Preferring any line with all class names matched a line of a report.

**Cost.** None.

**Tests.** `test_header_cell_may_have_a_line_break` and `test_title_that_resembles_a_header_of_findings_is_ignored` in tests/data/test_labels.py.
