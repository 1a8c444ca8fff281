# A client that corrected a skewed column was refused

Case `corrected_unit_is_refused`, found by an independent check of outlier-disables-content-check.md. 0.3.0 has it too.

**Symptom.** A column in the wrong unit exceeded `max_input_ratio` in 10% of the rows, but in none of the 8 probed ones. The client corrected it as
`gpsl status` asks, and was refused because its dataset differed.

**Cause.** The allocation held the content probes of the uncorrected data.

**Fix.** An inventory also stores, at the client, probes of the 8 inputs with each column standardized. No change of a column's unit affects those. If the ledger's probes differ, all of these must match.
They cover the readable inputs, and are stored once more without each of them. An independent test (case `corrected_unit_is_refused_beside_unreadable_sample`) had found that one unreadable input disabled them.

**Attempts, undone.** Omitting the probes whenever the magnitude of all probed samples is too large: a reordered dataset without ids then repeated 235 samples unnoticed, which is worse.
Omitting them only for a client with ids [had the same effect](row-number-ids-lose-probes.md).

**Cost.** One file of 74 bytes for each epoch. A client without it, with fewer than 6 readable probes, with two that become unreadable or readable, or with inputs of several sizes is still refused.

**Test.** `test_corrected_unit_of_a_skewed_column_is_accepted` and `test_corrected_unit_is_accepted_beside_unreadable_probes`.
