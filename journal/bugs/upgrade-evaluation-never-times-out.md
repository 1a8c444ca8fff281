# After an upgrade, an evaluation waited without end for an absent client

Case `upgrade_evaluation_never_times_out`, found by an independent check of [the inherited seals](upgrade-gives-second-sum.md).

**Symptom.** A run was upgraded while early stopping awaited an evaluation. An absent client never timed out, and the status named no cause.
If that evaluation stopped the run early, `gpsl run continue --epochs` discarded the sealed windows without a warning.

**Cause.** The sealed windows waited for the evaluation, the evaluation for the departure, and the departure for the sealed windows.
Only a pipeline's clients counted as blocking them. The refusal of another length omitted finished runs.

**Fix.** The clients that a required evaluation awaits count too, so the status names them, and `gpsl run accept-loss` or a drop ends the wait.
Another length is also refused after an early stop, until a continuation without options has trained those windows.

**Tests.** tests/replica/coordinator/test_inherited_seals.py.

**Cost.** Going on without the client costs those windows, on record. They may have a sum, because a failover can lose an evaluation's entry.
