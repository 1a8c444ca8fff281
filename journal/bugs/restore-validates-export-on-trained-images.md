# After a restore, an export was validated on images of a lost epoch

Case `restore_validates_export_on_trained_images`, found by an independent test of backups.

**Symptom.** An epoch trained on 8 validation images, and was exported. After a restore of an earlier backup, the evaluation of that export validated them.

**Cause.** A client stores its history with and without the last inventory, and the ledger's summary selects one. The restored ledger selected the one without the lost epoch.
A resumed run also overwrote the other one.

**Fix.** An allocation of the inventory's sample list shows that it has committed, and deletes the shorter version. A ledger without any inventory of the run continues the stored history too.
A history's steps may then decrease, so an evaluation uses the last generation before its step, and no longer counts them.

**Rejected.** Always using the longer version: a wrong labels file that never committed would cost later runs their validation samples.

**Test.** The last two tests of tests/client/test_evaluation_splits.py.

**Cost.** One more write of the history for each epoch. Not measured. A resumed run also skips the samples that only its lost epochs have trained on.
A history that 0.5.0 wrote has this protection from its next inventory.
