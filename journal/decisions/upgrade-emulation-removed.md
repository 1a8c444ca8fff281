# Which code for runs from before 0.4.0 was removed

**Problem.** About 600 lines in 30 files existed only for runs of 0.2.0 and 0.3.0. Where only an emulation of such a release continues a run correctly,
a refusal with the upgrade step is enough. But no other run may be refused, and no protection may go.

| Code | Decision | Reason |
| --- | --- | --- |
| 0.2.0's order of client-side layers | Removed | The fingerprint already detects it. The run pauses, and its evaluations fail on record, because the clients would misread the weights. |
| Completing 0.2.0's restart after a failed trial | Removed | The state shows it, and it lasted a few windows. |
| Restoring and discarding windows whose backward phase 0.3.0 had removed | Removed | The ledger shows them. A run in which 0.4.0 has restored them continues, but their discard now needs `gpsl run accept-loss`. |
| Sealing the other windows that 0.3.0 had opened | Kept | Nearly every unfinished run has some, and continues correctly. Without the seals, a departure would give a second sum. |
| `consensus/content_check.py` | Kept | Without it, a replica with a discarded history joins. Refusing every log without a term nonce would keep all of 0.3.0's replicated clusters from opening, even for an export. |
| Two corrections in `_restrict_schedule` | Kept | They apply today's rules to stored limits, in 4 lines. A refusal would be as long, and would cover every default run of 0.2.0. |

The first condition for skipped windows looked at the planned windows. `gpsl run continue` can plan those again, which would have lifted the refusal, so
it uses the last `SkipBackward` entry instead.
