# Simulated clients read another epoch's transform

`simulated_clients_get_wrong_transform`, found by an independent test of the clients' fixes. `--hosts` changed the weights.

**Cause.** The clients of one process share the Task. Only the first one saw the transform change during its own `load_dataset` call.

**Fix.** The probes before a call are also compared with [those of the epoch's load](outage-hides-in-place-shuffle.md).

**Test.** tests/client/test_reused_dataset.py. **Cost.** A client whose probed sample is edited during an epoch also repeats `load_dataset` at boundaries.
