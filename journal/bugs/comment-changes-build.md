# A comment in a Task needed accept-build

Case `comment_changes_build`, found by a check of an earlier fix.

**Symptom.** A replica with an edited comment did not train, and a client with one in `forward` was refused.

**Cause.** The digests covered the source text.

**Fix.** They omit comments and blank lines. A digest of the syntax tree was rejected, because it differs between
versions of Python.

**Test.** tests/model/test_task_code.py.

**Cost.** None.
