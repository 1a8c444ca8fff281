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

## Wrong guesses

- Equal start addresses do not find shared memory: a row of a new table starts elsewhere. The check compares byte ranges.
- A hook's id is no part of a stable path. Paths use the index of a key that is not a string.
- An extension's object without a pickle cannot count as constant. Twelve tests then got other weights after a failover, so it needs a declaration.
- An evaluation's instance can reach the training instance through a global list, and its reset undid trained weights. No instance records another's weights.
- A counter at the top of an unsplit model's `forward` also runs on the clients. It is the server half's state, so the leader's trace of the code before the cut checks it, and a use before the cut now pauses the run at that step instead of being refused at the start.
