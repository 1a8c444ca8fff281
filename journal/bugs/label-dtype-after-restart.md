# Labels were read with another dtype

`label_dtype_after_restart`, found by an independent test of training. int64 labels were read as float64, and recall fell
from 1.0 to 0.065.

**Cause.** A restarted client compared its labels only with its own layout, and the gateway only the byte count.

**Fix.** Each reply states its layout, which the gateway compares with the run's. The client compares every chunk with the
layout that it states.

**Test.** tests/replica/coordinator/test_client_data_reports.py and tests/client/test_sample_defects.py. **Cost.** About 40 bytes for
each reply.
