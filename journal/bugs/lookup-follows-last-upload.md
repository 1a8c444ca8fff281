# The lookup denied a trained sample, and reported a dropped one as used

Cases `sample_lookup_denies_trained_sample` and `lookup_reports_dropped_sample_as_used`, found by independent tests of the audit and the row store.

**Symptom.** With the row store, a clinic deleted an image after its step. `gpsl audit --sample-id` then said that it "was withdrawn or dropped before its step".
For a dropped image whose file was restored, it said "was used in one of steps 1 to 8".

**Cause.** The leader requests whole blocks again after a recheck, with their committed ranks. The lookup took the readability of a sample's last upload
for that at its slot, because `RowProgress` did not list the positions of `DropSamples` and `DiscardSealedWindows`.

**Fix.** The state keeps those positions (`RunState.void_positions`), and each `RowProgress` has them. A sample was used if its position has passed and is neither dropped nor void.
The lookup no longer needs an upload record for that. With records of 0.5.0, whose reports lack the field, a sample with both kinds of upload is `unknown`.

Rejected: ordering uploads and reports by the client's link count. A link says that a window has committed, but not which ranks it used.

**Test.** tests/audit/test_sample_lookup.py. The cluster simulation's `check_progress` no longer excuses dropped samples.

**Cost.** Not measured. 4 bytes for each dropped sample in the snapshot, each report and each progress record. Above 256 KiB a report omits the field.
Snapshot format 8, so the first start replays the log. Records format 4.
