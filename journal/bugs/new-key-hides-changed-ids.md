# A new key and a lost state hide changed data

Case `new_key`, found by a review of the manual.

**Symptom.** A replaced host with a renewed bundle had 3 other ids among 60. 5 samples trained twice.

**Cause.** The list's digest is salted with the client's key. Without the salt, the client compared the count, one byte for 100 ids or more, and the majority of 8 probes. An order proof of fewer than 100 samples was salted too.

**Partial fix.** Without the salt, all 8 probes must match, and not only most.

**Attempt, undone.** An *id proof* hashed all ids, keyed by the 8 probed inputs, and an order proof was salted only for 8 samples or fewer. That [revealed the ids](ledger-reveals-sample-ids.md), which is worse.

**Open.** A client without its key and its state has only its data, so a replica can test a guess with any check that the client can make. Keep either the state directory or the data unchanged when a key changes.

**Test.** The tests named `test_new_key_without_state_*` in tests/client/test_lost_state.py, three of them `xfail`.
