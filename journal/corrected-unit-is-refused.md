# A client that corrected a skewed column was refused

Case `corrected_unit_is_refused`, found by an independent check of outlier-disables-content-check.md. 0.3.0 has it too.

**Symptom.** A column in the wrong unit exceeded `max_input_ratio` in 10% of the rows, but in none of the 8 probed ones. The client corrected it as
`gpsl status` asks, and was refused because its dataset differed.

**Cause.** The allocation held the content probes of the uncorrected data.

**Fix.** For a client with ids, the magnitude of all probed samples decides whether the allocation omits the probes.

**Test.** tests/client/test_corrected_inputs.py. **Cost.** In such an epoch, only the ids identify that client's data.

**Open.** Without ids the client is still refused. Omitting its probes was tried: a reordered dataset then repeated 235 samples unnoticed, which is worse.
