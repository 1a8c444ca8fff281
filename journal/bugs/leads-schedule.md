# Leads on the schedule, the plan and tuning

Independent, model-run tests reported these without a script.

| Lead | Outcome |
| --- | --- |
| The default loses with SGD's momentum in deep halves, noisy labels over many epochs, or multi-hot inputs | Closed for the default, which is [exact](../decisions/exact-default.md). Not rerun with the automatic schedule, which is known to lose on other Tasks. |
| Single seeds lose up to 1.15 points; a trial can pass a model that loses, or hide an unlearned rare class | The same. The default has no trial. |
| Server-side BatchNorm makes the validation loss swing | [Its running statistics lag](../decisions/test-time.md) in plain PyTorch too. The longer swings came from the integrated update, which the default no longer uses. |
| The ETA is 0.15 to 4.7 times the true time in 10 of 66 modelled runs | Unchanged, and not measured again. [Those runs](../decisions/eta.md) depend on single stalls, uneven hosts or a trial's verdict, which no estimate foresees. |
| The ResNets' 90 minutes | Already corrected: the documents give only the 3.2 hours of the real run. |
| `gpsl tune` tries depths 2 and 3, not 2 and 4 | Already fixed: the code, the documents and `test_depth_of_four_is_a_candidate` have 2 to 4. |
| A passed trial ends the client layers' training at 67%, not 70% | The independent history check saw 66.7% with 3 epochs, so the documents now give a range. With one epoch, the update fades to 0 at 70%, and the last window with a backward phase ends at 71 to 72% of 10,000, 20,000 and 117,188 planned steps. |
| An upgrade between 0.2.0's failed verdict and its restart | Real, and [fixed](upgrade-interrupts-restart.md). |
| Explicit windows on deep transformers are worse than in 0.3.0 | Real. `held_out_transformer` at 8 × 2 over 3,000 steps differs from exact training by −1.63, −1.23 and −0.90 points, and in 0.3.0 by +0.16, +0.34 and −0.62. It is a cost of [deleting the update's fitted corrections](../decisions/high-adam-rate.md), with which other Tasks lost about 40 points, so they stay deleted. An ablation on one seed found no defect. Against 82.3% for exact training and 80.8% now, the former triple rate gives 81.8%, the former floor 80.9%, no limit on each weight's step 81.2%, no weight decay 80.9%, and a depth of 1 80.7%. Without the damping it is 76.3%, and with the `"optimizer"` update 78.0%. So the damping that windows need slows the half, and the fitted rate hid that. |
| 84% of the samples leave during a trial (`most_samples_leave_trial`) | Did not reproduce on real processes, with 6.4 million samples. The trial failed, its successor finished with the drop on record, and the audit passed. No leader changed, and the longest commit gap was 34 s on a heavily overloaded machine. |
| The plan takes a channel rank from one image | Real, and [fixed](plan-ranks-one-image.md). |
| The X-ray example claims 44% reconstruction, where 37% was measured | Its README now has [the latest measurement](reconstruction-ignores-activation-dtype.md). |
