# Validation labels were read with another dtype

`validation_label_dtype`, found by an independent test of training. The pooled loss was 1.33 instead of 0.077.

**Cause.** That of [label-dtype-after-restart.md](label-dtype-after-restart.md).

**Fix.** The same, for validation replies. One with more rows than requested is refused too.

**Test.** tests/replica/coordinator/test_client_data_reports.py. **Cost.** None.
