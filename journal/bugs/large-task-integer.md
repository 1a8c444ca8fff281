# An integer above 64 bits in `[task]` gave a traceback

Case: `large_task_integer_crashes_start`. Found by an independent test of Task delivery.

**Cause.** MessagePack has no such integer.

**Fix.** It is kept as a TOML literal, like dates.

**Cost.** None.

**Test.** The test of `[task]` values in tests/replica/trainer/test_restore.py.
