# Ids of a later dataset reordered an unchanged one

Case `stored_ids_remap_snapshot`, found by an independent check of [the comparison of ids](swap-escapes-order-probes.md).

**Symptom.** A Task stored its latest table's ids, and a row of that table moved during an epoch. The epoch repeated 5 samples and omitted 5.

**Cause.** A permutation of the ids was followed whenever it moved no probed row, although nothing showed that the dataset had changed.

**Fix.** It is followed only if one of the dataset's own lists or arrays was permuted too.

**Test.** tests/client/test_epoch_order.py. **Cost.** A swap of a few rows in another kind of container escapes again, and is an `xfail` there.
The two cases differ only in the moved rows' former content, which the client has not read.
