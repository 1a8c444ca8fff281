# A log with two merged histories joined the cluster

Case `merged_history_joins`, found by an independent review of the fixes.

**Symptom.** A replica whose log 0.3.0 had continued across another history's entries passed as a follower, and could
lead.

**Cause.** Entries without a term nonce were compared by the last payload only, which is equal in such logs.

**Fix.** Recovery also compares a checksum of all payloads up to that one. A peer with a longer log computes it in a
disk thread. If an old record is damaged, only the last payload counts, as before.

**Test.** `test_a_log_in_which_an_earlier_release_merged_two_histories_stays_out`.

**Cost.** The first start after the upgrade reads the log once more for each distinct log length among the replicas.
