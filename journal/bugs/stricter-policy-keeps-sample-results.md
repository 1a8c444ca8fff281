# A clinic that forbade storage later kept its per-sample results on the replicas

Found by a check of the storage rule during [unreleased work](../decisions/unreleased-speed-work.md). The labels and outputs of its validation samples stayed on every replica until `gpsl run delete`.

**Cause.** A stricter policy deleted only the row store's rows.

**Fix.** It now marks the results of each run that the clinic has validated, and the leader releases them with `DeleteSampleResults`. An evaluation that already holds the clinic's keys starts again.

**A rejected version** released them in `RecordPolicy` itself. A replay of 0.5.0's entries would then have forgotten blobs that those entries never released, so nothing could have deleted them.
With the separate entry, the first upgraded leader also deletes what 0.5.0 has kept.

**Cost.** The other clinics' results in the same blobs go too. `gpsl evaluate` of an export computes them again.

**Tests.** The two `test_results_omit_a_client_that_forbids_storage_and_a_stricter_policy_deletes_them` tests of tests/simulations/cluster/test_evaluation_runs.py.
