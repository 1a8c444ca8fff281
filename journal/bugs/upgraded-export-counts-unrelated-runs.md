# After an upgrade, an export's evaluation counted unrelated runs

Case `upgraded_export_counts_unrelated_runs`, found by an independent test of the fix in [evaluation-ignores-lineage.md](evaluation-ignores-lineage.md), which had caused it.

**Symptom.** 0.5.0 trained two runs from random weights, with `is_held_out`. After the upgrade, `gpsl evaluate` of the first one's export skipped all 80 untrained samples.

**Cause.** A split history of format 1 does not show whether its run had initial weights, so `find_lineage` took all runs of 0.5.0 as its sources.

**Fix.** The ledger tells the client if the exported run began from random weights (`SplitContext.has_export_sources`). For any other run of 0.5.0, the `previous-run-ID` markers exclude the later runs.

**Test.** `test_format_1_export_from_random_weights_counts_no_other_run`, `test_format_1_export_counts_no_later_run` and tests/ledger/test_split_summaries.py.

**Cost.** One appended field in `SplitContext`, and one in the snapshot for each run. Not measured.
A later run of 0.5.0 still counts for a fine-tuned export if the client has no records of a run between the two.
