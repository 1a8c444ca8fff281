# A report's text was read as the list of findings

`free_text_findings_win_over_labels`, found by an independent test of the data loading. Beside a `labels` column, a free-text
`findings` column gave the labels.

**Cause.** The first accepted name won.

**Fix.** `finding_labels` wins, and otherwise the column that lists known findings. Two that list different ones are an error.

**Test.** tests/data/test_labels.py. **Cost.** Such a file is read twice.
