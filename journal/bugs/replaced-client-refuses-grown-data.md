# A replaced client refused grown data

`replaced_client_refuses_grown_data`, found by an independent test of sampling. The client reported moved samples, and the
continued run never committed.

**Cause.** Without a stored split, any `randperm` in validation counted as a split of the training data.

**Fix.** It counts only if `load_dataset` draws a permutation that covers both datasets. Failed: the first version recorded
the validation's own permutation again. The case also needed
[continued-run-excludes-replaced-host.md](continued-run-excludes-replaced-host.md).

**Test.** tests/client/test_local_state.py. **Cost.** One more `load_dataset` in that situation.
