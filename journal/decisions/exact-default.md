# Exact training is the default

Cases `high_adam_rate`, `unscaled_input_column`, `default_loses_on_small_dataset` and `default_loses_with_one_cycle`, found by independent,
model-run tests of accuracy.

**The problem.** Every automatic schedule was fitted to a suite, and fresh Tasks broke each. It got [one more attempt](high-adam-rate.md), which
deleted three fitted corrections and limited the staleness by the rate. A regression on unscaled targets then still lost 0.7 to 0.9 points of R², and
[several of an independent test's fresh Tasks](../../docs/reference/performance.md#accuracy) lost more. They lose at a staleness of only 16, so another constant would not help.

**The fix.** A run without schedule settings has the pipeline of `window_steps = 1`: the Task's optimizer, and no trial. `automatic_schedule = true` selects the former default.

| Question | Decision |
| --- | --- |
| A frozen client half | It keeps its long windows, which are exact. |
| Stored runs | A `StartRun` before ledger format 5 without explicit windows decodes with the setting. Older snapshots are rebuilt from the log, a successor copies the settings, and the audit has the same decoder. A stored simulation resumes with its workload, with or without the new key. |
| The key together with explicit windows | An error within one file. A `--set` replaces the file's other kind, because it cannot remove a key, and `reference.toml --set training.window_steps=1` had always worked. |
| The X-ray example | Exact. No stale schedule's accuracy is measured on real findings, and clinics copy that file. |

**Tests.** `tests/end_to_end/test_default_schedule.py` compares `gpsl simulate` with a plain PyTorch loop, on a run that the automatic schedule changes.
`tests/compatibility/test_stored_schedules.py` has three releases' runs. `tests/planning/test_known_issues.py` keeps the loss of the automatic schedule.

**The cost.** The reference takes a modelled 35 hours under its stalls by default, instead of 161 s. The coordinator also gets a gradient sum for every step.
The demo had an explicit 16 × 8, and takes 190 s with the automatic schedule. It then ends 0.04 points below centralized training.

**What remains.** `high_adam_rate` and `unscaled_input_column` compare with other sample orders, whose noise exceeds their tolerance. On the same batches they pass.
The scripts report deficits of 1.8 and 3.0 points, and a comparison on the same batches would hide a worse sample order. So each script's plain PyTorch loop
ran on 45 orders of each kind. Single runs have a standard deviation of 1.6 to 4.2 points.

| Accuracy in percent | `torch.randperm` | `gpsl.sampling.iterate_batches` |
| --- | --- | --- |
| `high_adam_rate` | 68.6 ± 0.3 | 68.3 ± 0.3 |
| `unscaled_input_column` | 94.6 ± 0.5 | 94.6 ± 0.5 |
