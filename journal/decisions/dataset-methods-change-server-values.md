# Values that a dataset method changes and the server side reads

**Problem.** `load_dataset` set `self.pos_weight`, and the loss read it. The replicas never call that method, so recall was 0.10 instead of 1.00.
There is no right value to send: each client would compute another.

The measurements use generated Tasks (tests/client/test_server_values.py): 10 locations, 16 kinds of change, 8 readers and 3 methods.
Each has a control that changes a similar value which the server side does not read.

| Option | Result |
| --- | --- |
| Forbid every change of the Task | Refuses a dataset cache and a stored split. Not built. |
| Report the changed names, and make the trainer fail when it reads one | `client --check` has no trainer, and a rare branch fails after steps have committed. Not built. |
| `ReadValues`, which watches the client half by names | Found 54 of 400 changes, and refused 8 controls. It ignores arrays, sets, permutations and every name that the code assigns. |
| Resolve access paths, and keep only the names of unresolved ones | 77 of 1,217 tests failed: `task.config["a"]` counted as a read of the whole table, and ignoring `.data` as a tensor's hid `self.data`. |
| Resolve access paths, and keep unresolved ones whole | Found 1,200 of 1,200, and refused no control. Chosen. |

The generator was written together with the check, so these rates say nothing about other kinds of Tasks.

- A cache that both sides fill, such as the synthetic Task's `cached_property`, looks like a change. Exempting its name would hide `self.criterion.pos_weight = ...`
  on the first call. So the client calls such getters before the first snapshot.
- A repeated call assigns the same value and shows no change, also after an exception. So the comparison runs in `finally`, and a violation lasts as long as the process.
- On Python 3.14, `super()` loads `self`, which counted as passing the Task on. With that corrected, five source files give the same paths from `self` and from globals on 3.11 and 3.14.

**Cost** for each call of a dataset method, in CPU time: 1.2 ms for the synthetic Task, 4.7 ms for the X-ray example, and 110 ms if the Task holds a ResNet-18 that the server side reads.
A step pays one dictionary lookup. The check has about 470 lines.

**A second set of Tasks,** written after the check and aimed at its weak points, got 22 wrong verdicts in 45: 13 refusals and 9 misses. These rules leave 5 and 1:

| Finding | Rule |
| --- | --- |
| Counters, timers and histories that both sides update were refused | `x += 1`, `x[key] = 1` and `x[key].append(1)` are no reads. |
| A cache with a key was refused | A new entry is accepted if the dictionary's only reader stores an equal one from the key alone. Exempting such dictionaries would hide a vocabulary. |
| `len(tokenizer)` counted as a read of its cache | A length, or a library's scalar property, is recorded by itself. |
| The user's own `get("key")` was taken for a dictionary's, and never searched | It is searched too. |
| A change of the object that `functools.cache` returns was missed | Every entry is recorded. We first took entries with arguments for unlistable, but `gc.get_referents` exposes them on Python 3.11 and 3.14. An entry that the method creates is compared with a new call's result, unless two new calls differ. |
| An environment variable was missed | It is recorded if the code names it. |
| A change in `__getitem__` was missed | A process's first 8 loads are checked. Snapshots around the whole inventory would also see the client model's changes. |

`ReadValues` stays: it runs in every step, where a snapshot would take too long.

**Limits.** It remains an analysis of code. It misses computed attribute names, state in libraries and files, a random cached result that one call both creates and changes, and a change that only a later sample makes.
It refuses a single cached value whose getter takes arguments, since these may be a client's data, and any change of a container that the server side reads whole.
