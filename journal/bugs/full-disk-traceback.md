# A full disk before the first step gave a traceback

Case `full_disk_traceback`, found by an independent test of the operator's tools.

**Cause.** `gpsl simulate` marks the output directory of such a run as replaceable, and that write failed too.

**Fix.** It ignores that failure, and reports the original error.

**Test.** `test_full_disk_before_the_first_step_keeps_its_diagnosis`. **Cost.** None.
