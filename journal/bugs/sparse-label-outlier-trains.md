# Sparse labels in another unit were trained on

`sparse_label_outlier_trains`, found by an independent test of the clients. Labels with a factor of 1,000 caused no hold, because
70% of them were 0.

**Cause.** The median of the 8 probed labels was 0, which sets no limit.

**Fix.** If a probed label is 0, the median is that of up to 8 nonzero labels among 64 samples. It needs 3, so that one large
value stays valid. Labels that are nonzero in under about 5% of the samples are still not compared.

**Test.** tests/client/test_sample_defects.py. **Cost.** Up to 64 more sample loads for each client and epoch.
