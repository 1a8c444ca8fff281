# Leads on Tasks and the trainer

| Lead | Outcome |
| --- | --- |
| A value that a client-side scheduler shares changes after step 4 | [Refused](scheduler-reads-server-state.md) |
| The same with a client-side optimizer's hook | [Fixed for assigned attributes and globals](hook-reads-server-step.md) |
| An object read under another name, a flag read only in evaluation, an extension's statics, after step 4 | The first two are reproduced in one process (tests/model/test_unwatched_state.py), and are a known issue. No fix was attempted: observing unnamed objects would refuse log writers, and an extra pass in evaluation mode would advance the model's counters. An extension's statics have no value to compare. |
| A penalty that begins after step 4 | [Refused](late-penalty-dropped.md) |
| An upgrade between 0.2.0's verdict and its restart | [Fixed](upgrade-interrupts-restart.md) |
| The plain loop fails twice | [Refused](failed-check-is-skipped.md) |
| A string input skips the mixing check | No longer so: `share_first_sample` compares strings |
| Validation rolls back a large global | [Fixed](validation-rolls-back-global.md) |
| A generator in a scheduler's closure | [Fixed](scheduler-generator-unseeded.md) |
| The build omits bfloat16 | [Fixed](build-omits-bfloat16.md) |
| Rare mixing of samples is accepted | [Refused if a uniform number decides](random-mixing-accepted.md) |
| A continuation is refused before a trial's verdict | Unchanged. It needs `automatic_schedule`, and works after the verdict. |
| A continuation refuses data without ids that was replaced as a whole | Unchanged. The client cannot tell it from changed data that still has the borrowed samples. |
| Master weights are refused | [Fixed](master-weights-refused.md) |
| Stored runs with a covered gradient hook, a parameter's large attribute or a constructor's descriptor | [Fixed](upgrade-refuses-stored-tasks.md) |
| A rate that the Task sets, under `--lr-factor` | [Fixed](own-rate-ignores-factor.md), except in an optimizer's own `step` method |
| A comment needs `accept-build` | [Fixed](comment-changes-build.md) |
| A random or stateful loss counts as auxiliary | [Fixed](unseeded-validation.md) for a random one. A stateful one gets the mean of its batches' losses, as in a plain loop. |
| An evaluator's exception is logged as "cannot load the Task" | No longer so: the evaluator answers every exception with `EvaluationFailed` |
| Refusals for timm's gradient checkpointing and DINOv3 | Both are right: a checkpointed ResNet never calls `layer1`, and DINOv3's blocks need the grid's size. The messages now point to `layer1`'s last child and to `patch_embed`. |
| Groups with equal options are no longer refused | A hole if the scheduler gave them different rates, and neither a member nor the index identified the group. Unfreezing then pauses the run by name. Test: tests/training/test_late_changes.py. |
| torch 2.6 never ran | A reading found no public name newer than 2.6, but cannot vouch for the private ones. The requirement stays, since a higher one would change the arithmetic of runs in progress. It is a known issue. |
| `hf:` weights fail with "timeout is too large" | Not gpsl. With `HF_HUB_ETAG_TIMEOUT=1500000000`, a second plain `hf_hub_download` after 7 s fails alike: httpcore2 passes that timeout to `epoll` when it connects. |
| `continue_keeps_old_code`: `run continue` with unchanged limits does not import edited files | [Refused](continue-keeps-old-code.md) |
| Attributes on parameters; `scale_grad_by_freq`; Lookahead | [Fixed](parameter-hook-lost-in-failover.md); [refused](padded-pooling-mixes-samples.md); [fixed](lookahead-loses-slow-weights.md) |
| A client-side `SparseAdam` is refused | [Right, and now explained](sparse-adam-refusal-misleads.md) |
| `get_last_lr()`, or a setter's computed key, under `--lr-factor` | Reproduced: with a factor of 3, a bias differs by up to 0.012 from a run at 3 times the rate. Open. |
| A list that the Task shares with an inner scheduler or a helper | Reproduced, also without a failover, because every run begins with a restore. Open. |
| A stateful closure in a scheduler's helper | Refused if it affects the first steps. Reproduced across a failover if its effect begins at step 7. Open. |
| A shared dict's computed key at a depth above 1 | Reproduced: the client-side rate is 0.005 if the server half is one window ahead, and otherwise 0.0067. Open. |
| One-row BatchNorm inside a reentrant checkpoint | [Fixed](reentrant-checkpoint-single-row.md) |
| A view that a step creates | Reproduced across a failover, with a view from step 7. Open. |

The last six leads came from reading the code, and were reproduced in one process. No fix was attempted. Each is a known
issue, with an `xfail` test and a passing control in tests/planning/test_known_issues.py.

A client-side scheduler whose method reads a dict through the Task still depends on timing: a bias differs by 0.028. Its `xfail` test is in tests/replica/trainer/test_hook_values.py.
The transformer's loss at 8 × 2 has no test. It is deterministic (82.48% against 80.58% for seed 1, twice), but takes over two minutes on one core and needs Fashion-MNIST.
