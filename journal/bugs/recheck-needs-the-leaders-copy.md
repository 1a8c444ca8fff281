# A new leader's recheck omitted the rows that it did not hold

**Symptom.** After a failover during a pause, a restarted client did not withdraw a deleted file.

**Cause.** A client rechecked the ranks that the leader listed as stored. A paused leader did not load the final weights, so it listed none. Any
new leader also omitted the rows that only the backup had, and fetched them afterwards.

**Fix.** A client rechecks every chunk that it has uploaded from the first uncommitted rank on, whoever holds it. The leader's list now matters only for a
client that has lost its records. Listing the peers' copies instead would have missed a peer that is cut off at that moment.
