# An upgrade refused a stored split whose length varies

Case `upgrade_refuses_stored_split_of_varying_length`, found by an independent check of upgrade-refuses-redrawn-split-file.md, which caused it.

**Symptom.** With a split such as `torch.rand(n) < 0.75`, every client of a run that was upgraded in its second epoch reported that samples had moved.

**Cause.** The committed count, which 0.3.0 drew with that epoch's seed, was compared with the length of the first epoch's split.

**Fix.** The length under the epoch's own seed is accepted too. **Cost.** Two more `load_dataset` calls, once.

**Test.** `test_split_whose_length_depends_on_the_seed_continues`.

**Later.** A redesign [removed or replaced](../decisions/removed-split-tests.md) tests that this entry names.
