# Rare large inputs disabled the content check

**Case:** `outlier_disables_content_check`, found by an independent test of the clients. After `gpsl clients accept-inputs`, a client without ids restarted
with shuffled rows. The epoch used 235 samples twice, and the audit passed. Release 0.3.0 refused that data.

`stale_magnitude_disables_content_check` reached the same state through a cached magnitude, after a correction without a restart.

**Cause.** An allocation omits the probes of inputs that must be corrected. Since [the magnitude covers 256 more samples](skewed-column-blocks-run.md), it also omitted those of normal ones.

**Fix.** The inventory reports the magnitude of the 8 probed samples separately, and only that decides.

**Test.** `test_large_inputs_outside_the_probed_samples_keep_the_probes`. **Cost.** One optional field in `Inventory`, with the value that 0.3.0 sent. Nothing stored changes.

**Open.** If the 8 samples are large themselves, the epoch has no probes, as in 0.3.0. Committing them would refuse the corrected data, unless the ledger
also recorded that they hold only after an acceptance, which changes its format. Test: `test_large_inputs_that_an_operator_may_accept_keep_the_probes`.

**Later.** That test passes now.
