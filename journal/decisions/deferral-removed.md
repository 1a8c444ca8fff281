# Deferral is removed

**Problem.** Deferral trained on without a silent client. It [biased the batches](deferral-bias.md), so it was off by default, and with it P4 to P6 did not hold.
It still needed a phase of the leader, its own timers, a condition on every window and a part of the timing model. The row store now handles absent clinics without a bias.

| Option | For | Against |
| --- | --- | --- |
| Keep it | It saved hours for a trainable client half with many short outages, by the [model](deferral.md). | A second way to be absent, in 39 files, which voids three promises |
| Ignore the setting, with a warning | Old files still load. | The run would silently take hours longer than its author planned. |
| **Refuse the setting** | The error names both substitutes. | Each such file needs an edit. |

**What stays.** A replica replays old ledgers, and the audit checks them, so `DeferClients`, its transition and the audit's limits remain. So does the limit of 20% on a client's total, which returns need too.

A stored run with the setting continues without it. A run that has a deferred client at the upgrade pauses, and its error names the ways on.
Converting that deferral into a departure was rejected, because the client's missed slots could then be dropped without an operator's consent.

**Retired.** `experiments/deferral/study.py` called the removed rules; its last version is in release 0.6.0, and its results remain.
The tests of the leader's decision to defer are gone, with two planted bugs. Those that only used a deferral to remove a client now use a departure.
The cases `deferral_bias`, `deferral_reloads_dataset`, `deleted_records_prevent_return`, `successor_guard_holds` and `restored_client_reports_false_use` set the removed key. The first two end with the feature, and the others need a departure instead.
