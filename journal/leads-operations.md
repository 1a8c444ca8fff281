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
