# A swap of a few rows escaped the probes, although the samples had ids

Case `swap_escapes_order_probes`, from [the limits of the order check](../decisions/sample-identity-limits.md).

**Symptom.** If `load_dataset` moved a few rows of a cached dataset in place, the open epoch repeated and omitted samples.

**Cause.** The ids were compared only after a probed sample had changed.

**Fix.** They are hashed around each call. If they moved, [a list or array moved too](stored-ids-remap-snapshot.md), and the probes do not contradict them, the rows are remapped, also beside a
new transform. The probes still overrule ids that belong to another object, as when a Task stores the latest dataset's ids.

**Test.** tests/client/test_epoch_order.py. **Cost.** Two `get_sample_ids` calls for each open epoch, around each later dataset call.
