# A running client kept its code after accept-build

Case `accepted_build_skips_client`, found by a check of [the neighboring fix](continue-keeps-old-code.md).

**Symptom.** A client-side hook was edited on every host, but only the replica was restarted. After `accept-build`, the
weights differed by 0.06 from a run whose clients had restarted too. They are now equal.

**Cause.** A client imported the Task again only for another run or other limits, and its fingerprint omits hooks and
helper functions.

**Fix.** The leader announces its code's digest, and a change of it makes the client import its changed files. As after
a continuation, the current epoch keeps its dataset. Comparing the digests was rejected, because a clinic may have its
own `load_dataset`.

**Test.** tests/client/test_task_reload.py.

**Cost.** One field in client protocol 4.
