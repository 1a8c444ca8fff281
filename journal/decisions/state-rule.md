# One rule for a Task's state

## Problem

Release 0.6.0 inferred what a Task's code does: 26 modules read bytecode, syntax trees or closures, to decide which values a step reads, which are only logs, and which rate changes to repeat.
Those mechanisms had about three times the bugs per line of the distributed core, and each exemption opened a hole that got another analysis. Two Kornia layers delayed a start by two minutes.

## Decision

Compare state, and never read code. [The four rules](../../docs/reference/task.md#state) share one recorder, `WatchedObjects`, which lists every change of the objects that some roots hold.

| User | Roots | Allowed changes |
| --- | --- | --- |
| `TaskState`, before each commit | The Task, both halves, their optimizers and schedulers | Plain values in an owner's attributes, which it saves; declared names |
| `ClientValues`, around each builder | The client half | None |
| `check_statelessness`, on each client | The client half | A library layer's values that do not depend on an earlier pass |
| `ServerValueGuard`, around each dataset method | The Task | New attributes, datasets |

Two uses of a code object's names remain, because they are declarations rather than inferences: the globals that a function names are watched, and so are exempt the names in `load_state_dict`.

## Options

| Option | Result |
| --- | --- |
| A replayed step alone | It missed 3 of 8 harmful Tasks. It stays as the second check, for a library's globals. |
| One pickled digest of everything, for each commit | Up to 25 ms for each digest, which is several times a tiny model's commit. It names no attribute, and cannot undo a discarded step. Digests now cover only opaque objects and large arrays. |
| Shallow copies, compared by identity | Chosen. The graph is walked once for each restore, and a commit compares the recorded containers in C. The same records undo a discarded step and reset transient attributes. |
| Save every number, as 0.6.0 did | A commit encoded each layer's `in_features`. A state now has only changed values, those that an optimizer's builder has set, and floats and arrays that differ between two instances. |
| Restore the views that a step creates | That needed the alias table. They are now refused. A view from a builder survives, because a restore writes into the built objects. |
| Refuse every change of a client half | It would refuse Kornia's augmentations, whose authors keep `_params` in each layer. A library layer may leave values that equal those of a new module after the same pass, which a counter never does. |
| Find a Task's own rate changes by replaying the old schedule | At the end of a linear schedule both rates are 0, so a reduction on a plateau was lost silently. A flag that compares the rates between two scheduler steps replaced it. |

## Survey

The plan was a reporting mode before the enforcement. Instead, the enforcing code ran over the repository's tests first, and over these Tasks directly after it was merged.
Each Task got the clients' checks, the leader's check, and two windows around a failover, in one process.

| Tasks | Accepted | Refused |
| --- | --- | --- |
| The README, the synthetic Task and the Fashion-MNIST example (on random images) | 3 of 3 | |
| `benchmarks/` | 23 of 25 classes | Both X-ray stand-ins: a client-side `functools.cache`. Tasks that need downloaded weights or clinic images were not run. |
| timm: ResNet, ConvNeXt, EfficientNet, ViT, EVA, Swin, TinyViT, layer decay, schedulers, `ModelEmaV3`, Lookahead, Mixup | 12 of 12 | |
| torchvision, torchmetrics, a Hugging Face ViT, `weight_norm`, Kornia's filters | 5 of 5 | |
| Kornia's augmentations in either half, and MONAI's transforms in the Task | 4 of 4 | At first, all four. The survey had installed those libraries outside `site-packages`, so they counted as the Task's code. Kornia's private objects on the server and MONAI's last draw also needed their exemptions. |

Of the reproductions of earlier bugs, about 50 on training, Tasks and validation ran. The others were only searched for assignments, which are server-side counters or new attributes.

| Reproduction | Result |
| --- | --- |
| `client_step_counter_is_accepted`, `client_layer_misses_changed_values`, `scheduler_builder_value_misses_clients`, `first_batch_statistics_differ_by_client`, `lazy_reference_failover` | Pass by a refusal that names the value |
| `failover_empties_dataset_subclass`, `failover_empties_functools_cache`, `failover_loses_id_keyed_state` | Pass by a refusal, which they allow. Their Tasks need a declaration now. |
| `client_gradient_hook_misses_flag` | Passes, but its step counter is refused before its flag changes, so it needs another trigger. `test_client_values.py` keeps the counter in a buffer, and covers the flag. |
| `first_pass_cache_ignores_initial_weights` | Timed out: `run start --wait` waited for the refusing clients. It now ends with their message, and the script passes. |
| `unresizable_buffers` | Found a false refusal: an empty buffer has no address, so it was watched as an attribute. Fixed. |
| `default_loses_*`, `high_adam_rate` | Long accuracy runs of the automatic schedule, on a loaded host. Two did not finish, and `high_adam_rate` had a deficit of 1.79 ± 0.33 points, which its script rejects. The cause was not examined. |

None is retired.

## Cost

CPU time of `python -m benchmarks.state_rule`, one run each, on a loaded AMD host. The Task has a counter. For 0.6.0, the same script called that release's stores and checks.

| Model | Each commit, 0.6.0 | Now | Each restore, 0.6.0 | Now |
| --- | --: | --: | --: | --: |
| Two linear layers | 0.60 ms | 0.08 ms | 4 ms | 8 ms |
| 1 GB of weights | 23 ms | 1.1 ms | 83 ms | 153 ms |
| A constant teacher of 1 GB | 35 ms | 7.6 ms | 67 ms | 191 ms |

## The start of a run

From `gpsl run start` to the first commit, for two linear layers, one replica and two clients, with cached bytecode. The releases alternated on 32 cores at a load of 35 to 45.

| Run | 0.6.0 | Now |
| --- | --- | --- |
| A cluster's first | 7.3, 6.2, 6.5 s | 2.8, 3.2, 3.0 s |
| A later one | 12.0, 11.4, 11.7 s | 9.4, 9.6, 9.1 s; 7.6 s (one run) after the last change below |

My guess that the analyses took this time was wrong: deleting them changed nothing for this Task, because imports dominate.

- The command's own check imported `torch._dynamo` through a decorator of `add_param_group` (2.2 s of CPU time), and collected garbage during its imports and at its exit (about 1 s).
- An idle trainer now imports `torch._dynamo` in advance (0.5 s less for a first run), and only after it has reported the model (1.5 s less for a later one).
- A later run misses the goal of half. The trainer's new process imports PyTorch (2.4 s), and only then do the clients learn of the run, and restart (2.6 s). Announcing the restart at once, or a spare process, would overlap them.
- The time still includes the Task's own imports in each process. No analysis follows them any more: a Task with Kornia's augmentations passes all checks and a failover in 7 s, including the import.

## Wrong guesses

- Equal start addresses do not find shared memory: a row of a new table starts elsewhere. The check compares byte ranges.
- `Task.pipeline` is an attribute like any other, so the reset before new schedulers undid it, and a continued run lost its schedule. Only two slow tests found that.
- A hook's id is no part of a stable path. Paths use the index of a key that is not a string.
- An extension's object without a pickle cannot count as constant. Twelve tests then got other weights after a failover, so it needs a declaration.
- An evaluation's instance can reach the training instance through a global list, and its reset undid trained weights. No instance records another's weights.
- A counter at the top of an unsplit model's `forward` also runs on the clients. It is the server half's state, so the leader's trace of the code before the cut checks it, and a use before the cut now pauses the run at that step instead of being refused at the start.
  An independent, model-run review showed that this was not enough: a client counts its own passes, so it reached the threshold first. Clients now reset those attributes before each pass.
