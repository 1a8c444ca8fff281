# A truncated chain passed the audit, and a corrupt one failed it

Cases `truncated_chain_passes_audit` and `corrupt_chain_file_fails_audit`, found by independent tests of the audit.

**Symptom.** A chain file cut to a fifth hid 20 lost steps. One flipped bit gave the verdict of a forked cluster.

**Cause.** The audit compared the file's bytes with the ledger's links, without asking whether the file was intact or complete.

**Fix.** Only links that pass their own hash are evidence. The chain must also reach the link count that the client's records state. Otherwise P3 is unverified, by name.
A link of the ledger at another index is still a gap, and a violation. The exception for zero-filled bytes is gone.

**Test.** `test_damaged_chain_is_neither_a_violation_nor_evidence`.

**Cost.** A chain is hashed if it differs from the ledger's or exceeds it. Not measured.
