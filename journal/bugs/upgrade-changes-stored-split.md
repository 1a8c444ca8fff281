# An upgrade changed a stored random split within an epoch

`upgrade_changes_stored_split`, found by an independent test of upgrades. Every client refused an epoch that 0.3.0 had opened.

**Cause.** [The fix of the split](stored-random-split-leaks.md) loads each epoch with the seed of epoch 0, also if the ledger
holds the list of another seed.

**Fix.** In a stored run, a client uses the epoch's own seed if [0.3.0 committed the list](upgrade-stored-split-repeats-samples.md). Later epochs use the
first epoch's split. A continuation finds the borrowed samples by content. What 0.3.0 has trained on cannot be undone, so that
run's validation results stay optimistic, as the changelog says.

**Test.** tests/client/test_former_split.py. **Cost.** Two more `load_dataset` calls. A continuation without ids may read the
whole dataset once.

**Why the validation is not repaired.** With ids, the stored sample lists do show which validation samples were trained on. But after k
epochs of a 20% split, a fraction of 0.2^(k-1) of them is untrained: 1 in 625 after five. A result on those is mostly empty, and never comparable
with the stored optimistic ones, so early stopping would stop at once and select an old checkpoint. The run has no held-out data, and only other data can validate it.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
