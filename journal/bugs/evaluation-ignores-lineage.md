# `gpsl evaluate` counted the wrong runs as its weights' training

Cases `evaluate_counts_inherited_samples`, `evaluate_skips_images_of_later_runs` and `second_evaluation_after_state_loss_leaks`, found by independent tests of validation.

**Symptom.** The export of a fine-tuned model was validated on 100 samples of its base run. Another export lost 60% of its images to a later, unrelated run.
After a client's state loss, the first evaluation skipped the trained images, and the second validated them all.

**Cause.** Three places chose the runs. Ids used the exported run's history, which omits its sources under `is_held_out`. Pixels used every run.
A lost run was known only by the ledger's summary, which each evaluation replaced with its own.

**Fix.** `find_lineage` names the runs for ids, groups and pixels. Each run's file stores the runs behind its initial weights.
The ledger passes the last training run's summaries through evaluations, and a client saves the summary of a lost run before another run replaces it.
The ledger keeps those of the last 16 training runs, and the evaluation of an export begins with its own run's.

Rejected: narrowing `--initial-weights` to the export's lineage too. The manual promises that all earlier runs count there.

**Test.** tests/client/test_evaluation_splits.py, with seeded histories of runs, exports, data changes and state losses, and tests/ledger/test_split_summaries.py.

**Cost.** Not measured. Split histories have format 2. A run from initial weights reads each earlier history file once more.
The snapshot grows by up to about 600 bytes for each client and each of those runs.

**Open.** A request has one summary. So after a state loss, `--initial-weights` and unknown files still miss the runs before the last (`test_unknown_weights_skip_the_samples_of_all_lost_runs`).
A file of 0.5.0 does not show whether a run on `Subset`s with initial weights had `is_held_out`. Its export gets the ids of that run alone, and the pixels of the earlier runs of 0.5.0.

**Later.** The first point is [fixed](unknown-weights-validate-lost-runs.md), and its test passes.
