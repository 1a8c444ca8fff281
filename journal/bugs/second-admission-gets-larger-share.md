# The second client to enter an open epoch got twice its share

Case `second_admission_gets_larger_share`, found by an independent check of the fixes.

**Symptom.** After a client with two thirds of the pool had entered at 75% of the epoch, the next had 1.9 times its
share of the later batches. The audit passed.

**Cause.** The epoch's progress was the consumed part of the slot sequence. An admitted client's later slots lengthened
it, but its missed ones never counted as passed. The audit had the same rule.

**Fix.** Every sample of a member that has no slot ahead counts as passed.

**Test.** `test_second_admitted_client_gets_its_share_of_the_later_rows`.

**Cost.** None.
