# A transform that stores its parameters caused further loads

Case `repeated_load_keeps_dataset`, found by an independent check of the client.

**Symptom.** A run of two epochs called `load_dataset` 6 times instead of 3.

**Cause.** The [comparison of settings](shared-transform-hides-epoch.md) also spanned the client's own reads of samples. The repeated probes
did not restore what a rare augmentation had stored.

**Fix.** Only a change during one of the Task's dataset methods counts.

**Test.** tests/client/test_reused_dataset.py.

**Cost.** Two scans of each open dataset's attributes for each call. A method that reads samples itself can still cause further calls.
