# Open: a client that corrects a skewed column is refused

Case `corrected_unit_is_refused`, found by an independent check of outlier-disables-content-check.md. 0.3.0 has it too.

**Symptom.** A column in the wrong unit exceeded `max_input_ratio` in 10% of the rows, but in none of the 8 probed ones. The client corrected it as
`gpsl status` asks, and was refused because its dataset differed.

**Cause.** The allocation held the content probes of the uncorrected data.

**Attempts, undone.** Omitting the probes whenever the magnitude of all probed samples is too large: a reordered dataset without ids then repeated 235 samples unnoticed, which is worse.
Omitting them only for a client with ids [had the same effect](row-number-ids-lose-probes.md).

Two later attempts stored probes of the 8 inputs with each column standardized, and let them override the ledger's probes. Independent tests failed both.
One unreadable input disabled the first (case `corrected_unit_is_refused_beside_unreadable_sample`).
The second also probed each group of 7 inputs. But any sorted, distinct one-hot rows gave equal probes, so a shifted table was accepted and repeated samples (case `sorted_sparse_table_passes_column_probes`).

**Test.** `test_corrected_unit_of_a_skewed_column_is_accepted` (`xfail`). `test_shifted_table_of_sorted_one_hot_rows_is_refused` covers the last attempt's bug.
