# One unreadable sample ended planning and tuning

Case `tune_fails_on_unreadable_sample`. Found by an independent test of the operator's tools.

**Symptom.** On data that a run accepts, `gpsl plan` and `gpsl tune` reported a loss that is not finite, or no
validation samples.

**Cause.** They loaded rows without a client's checks.

**Fix.** Every load goes through `tuning/readable_rows.py`, which uses those checks. In a rehearsal, later samples move
up, so each batch stays full. From there on its batches differ from those of a run, which substitutes a keyed draw. It
costs one check for finite values for each load, and a second load where a client has one row in a block.

**Tests.** `test_unreadable_sample_is_skipped` in `tests/planning/test_rehearsed_data.py`, and the exposure test in
`tests/planning/test_plan.py`.
