# After a state loss within a run, the lookup showed no use of a trained sample

Case `lookup_denies_use_after_state_loss`, found by an independent test of the fix in [lookup-ignores-damaged-evidence.md](lookup-ignores-damaged-evidence.md).

**Symptom.** A client lost its state directory after step 5, and served steps 6 to 10. For a sample of step 2, `gpsl audit --sample-id` gave the answer for an unused one.

**Cause.** The new directory numbers its files from 0 and gets the whole chain again, so it equals that of a client which joined late.

**Fix.** The announcement says whether the ledger has had the client as a member of the run. If so, a client without files of the run writes `lost-records`, and the lookup says "unknown".

**Test.** `test_state_loss_within_a_run_makes_the_use_unknown`.

**Cost.** One appended field in `Announcement`. A member that lost its state before its first step gets "unknown" too. Not measured.

**Open.** The lookup does not notice a loss under 0.5.0, or a backup from earlier in the same run. The full audit leaves that client unverified.
