# An augmentation hid training samples in the validation data

`augmentation_hides_validation_overlap`, found by an independent check of the clients' fixes. Copied training rows were validated on.

**Cause.** A shared id may be a row number or a relative path, so it counted only with one directory or bit-equal content.

**Fix.** Shared ids also count if their inputs are mutually nearest by correlation, or if their labels are equal and each was in only
one dataset earlier in the run. Equal labels alone would refuse row numbers as ids of tables that are sorted by class.

**Test.** tests/client/test_sample_identity.py. **Cost.** Up to 76 sample loads for each check of datasets that share ids.
