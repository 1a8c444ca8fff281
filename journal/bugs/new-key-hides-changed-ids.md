# A new key and a lost state hid changed data

Case `new_key`, found by a review of the manual.

**Symptom.** A replaced host with a renewed bundle had 3 other ids among 60. 5 samples trained twice.

**Cause.** The list's digest is salted with the client's key. Without the salt, the client compared the count, one byte for 100 ids or more, and the majority of 8 probes. An order proof of fewer than 100 samples was salted too.

**Fix.** An inventory appends an *id proof* to its probes: a hash of all ids, keyed by the 8 probed inputs. Without the salt, all 8 probes must match, and so must the proof if those inputs have the same bits.
An order proof is salted only for 8 samples or fewer, which the probes cover.

An unsalted hash of the ids was rejected, because it would confirm a guessed list. Requiring equal bits was rejected, because a host with other rounding would depart.

**Cost.** 8 loads and 8 ledger bytes for each client and epoch. Someone who has the exact probed inputs can test a guess of all ids, and someone who has all inputs of 9 to 99 samples can confirm them.
After an upgrade, stored validation rows are uploaded once more. With other rounding as well, only the count, the byte and the probes are compared.

**Test.** The tests named `test_new_key_without_state_*` in tests/client/test_lost_state.py.
