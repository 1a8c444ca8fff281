# The probe for sorted outputs tripled a segmentation's memory

Found by an independent check of sorted-output-validation.md, which caused it. A plain segmentation Task peaked at 3.3 GB instead of 1.07, and at 5.9 GB with a random layer.

**Cause.** The comparison of rows made about 20 copies of a batch's whole output.

**Fix.** It compares about 4,096 columns of each row. **Cost.** That Task peaks at 1.4 GB.

**Test.** `test_sorted_rows_of_a_large_output_are_compared_in_few_columns`.

**Later.** 9465afaf changed this code, and removed `test_sorted_rows_of_a_large_output_are_compared_in_few_columns`.
