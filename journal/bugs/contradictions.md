# Contradictions in the documents of 0.3.0

An independent list of the documents' promises found 17. Where a promise was broken, the system changed.

| | Subject | What changed |
| --- | --- | --- |
| 1 | Identical weights, although 45 s of silence changed the batches | System: [deferral is off](../decisions/deferral-bias.md). The README names the remaining condition, the same departures and drops. |
| 2 | Uniform batches, although training went on without a silent client | System: the same |
| 3 | No partial step, although windows lost their client-side update | System: [sealed windows](../decisions/failover-and-departure-skip-client-update.md) |
| 4 | Every sample of a present client is used, although some were dropped | System: [a client that is back rejoins the draw](../decisions/return-bias.md). Text: P2 excepts recorded drops, since an unreadable sample cannot be used, and many missed ones would bias the later batches. |
| 5 | "Matches centralized training" and "any PyTorch model" | System: the default is exact. Text: a model that can be split. |
| 6 | Raising `departure_timeout_s` did not make training wait | System: deferral is off |
| 7 | Whether to back up `masking-key` | Text: leave it out |
| 8 | Only one sum, and nothing but the sum | System: [sealed windows](second-sum-after-label-change.md). Text: both pages name each tensor's bound. |
| 9 | What is compared without ids | Text: the length and 8 samples |
| 10 | Replaced images and corrected labels within an epoch | Text: both pages say which are accepted |
| 11 | "No intact record is discarded" | Text: no committed one. Consensus must discard uncommitted records. |
| 12 | An empty disk costs nothing "while a majority is up" | Text: while the others have a leader. A weaker recovery rule loses commits. |
| 13 | A takeover in under 15 s | Text: both pages have the three longer cases |
| 14 | Each checkpoint is validated | Text: with early stopping |
| 15 | A Task's fault "stops" the run | Text: it pauses |
| 16 | Two figures each for the X-ray epoch and for a failover | Text: one of each |
| 17 | Every measured run passed its audit, but one was not audited | Text: docs/performance.md no longer lists that run |
