# A client without a history let a revocation discard windows

Case `upgrade_revocation_trusts_client_without_history`, found by an independent check of the upgrade.

**Symptom.** After an upgrade, a revocation dropped 51% of an epoch, if the first client to join had not sent a gradient
yet.

**Cause.** Any session ended the wait for a gradient history, but a count of 0 unseals nothing.

**Fix.** The wait ends with a history, or once every other client of the window has joined.

**Test.** `test_client_without_a_history_ends_the_wait_only_as_the_last_one` in
tests/replica/coordinator/test_inherited_seals.py.

**Cost.** None.

**Superseded.** That rule still allowed a second sum. [A refusal has replaced it](upgrade-gives-second-sum.md), and its tests.

**Later.** 05a9e510 changed this code, and removed `test_client_without_a_history_ends_the_wait_only_as_the_last_one`.
