# Deferral biased the batches by default

Case: `deferral_bias`. Found by an independent test of the sampling.

**Symptom.** Two outages of a minute left 12 samples of a rare class in an epoch's first tenth, instead of 160 ± 12.
Nothing was dropped, and the audit passed.

**Cause.** After 45 s of silence, training went on without the client. The [limits](deferral.md) bound its later share,
but every batch meanwhile lacks it.

**Fix.** `deferral_timeout_s` is unset by default, so a step waits until the client answers or departs. Release 0.3.0
stored its default of 45 in the ledger, where it cannot be told from a choice, so exactly that value reads as unset in
older entries. With an explicit timeout, the audit's P5 verdict counts the steps that lack each client.

**Cost.** Every outage is waited out. The model in [deferral.md](deferral.md) gives 11.2 hours instead of 6.4 for an
epoch with links that are up 99.9% of the time.

**Tests.** `test_outage_below_the_departure_timeout_changes_no_batch_by_default` in
tests/simulations/cluster/test_epoch_membership.py, `test_verdict_counts_the_steps_without_deferred_clients`, and
tests/compatibility/test_former_defaults.py.
