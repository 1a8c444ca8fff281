# Suspected faults of the operator's commands

Reviews of 0.3.0 and of its fixes raised these without a script.

| Lead | Outcome |
| --- | --- |
| A retried `pause`, `resume` or `clients drop` reaches a newer run | Real. [Each request names its run](retried-stop-ends-next-run.md). |
| A retried request undoes a later one in the same run | Real. [Each has an id](retried-request-undoes-later-one.md). |
| Concurrent `clients add Foo` and `add foo` both register | Real. The leader checks the name: `test_only_one_of_two_concurrent_additions_registers`. |
| A chain file that is cut to its header passes P3 | Real. Its client is unverified: `test_chain_without_a_link_leaves_its_client_unverified`. |
| `export` makes a private file readable | [Real](export-widens-permissions.md) |
| The sampler needs msgspec | [Real](sampler-needs-msgspec.md) |
| `run pause` clears the run's error | [Real](pause-clears-error.md) |
| `--timeout 3` takes 31 s | [Real](silent-replicas-extend-timeout.md) |
| A drop directly after the advised `run resume --pause-at` discards inherited windows | Real: 64 more samples, on record, and none after waiting for the pause. It is the [documented cost](upgrade-refuses-drop-of-faulty-client.md), but the refusal said so only of blocked training. Its text is corrected. |
| After an early stop, the advised `run continue` passes the advised pause | Real: 2 s later the run had stopped early again at step 28 instead of 20. Nothing was dropped, `--epochs` was then accepted, and the audit passed. The refusal now says so. An exact pause would need an option of `run continue`. |
| The expiry gauge omits an expired client after a leader restart | Real and open: it rose from -3 s to 10 years. Dates are only in memory, and that client cannot connect. [A fix needs a ledger entry](expiry-gauge-omits-expired-client.md). `test_expiry_of_an_absent_client_survives_a_restart_of_the_leader` is an expected failure. |
| After a rollback across a change of the replicas, the operator and the clients dial only the later set | Real, and necessary to refuse a removed replica. With the steps that docs/deployment.md now has, the run finished and passed its audit. |
