# Why the source of 0.5.0 is larger than that of 0.4.0

**Problem.** Rules were to replace the probes, and leave less source than 30b5bc1 had. Instead `src/` grew by about 3,700 lines: 1,070 in `client`, 760 in
`model`, 750 in `tuning`, and under 200 in each other package. Only `trainer` shrank. A search for code that can go without a loss for users found
**44 lines**, so the goal is missed. The fixes after that search raised the growth to 4,551 lines.

## Method

| Search | Result |
| --- | --- |
| vulture; unread attributes by mypy's types; parameters that no call in `src/` passes | One unused attribute and two parameters. Nearly all other reports are stored fields, JSON output, callbacks, entry points or parameters for tests. |
| Equal runs of 3 or more lines | Imports, signatures, field lists, and idioms of up to 5 lines |
| Every mention of an earlier release or format | Almost all read stored data, refuse an old run or protect one. |
| Reading about two thirds of the source | The tables below. `audit`, `data`, `replica`, `sampling`, `schedule` and `tuning`, and parts of `client`, `consensus` and `coordinator`, got only the searches. |

Coverage was not measured. The guess that protocol version 5 had left many fallbacks for old peers was wrong: there was one.

## Removed

- The fallback for an `Inventory` without `probe_magnitude`.
- The former default windows of 0.3.0's demo. Such a run resumes with two `--set` values.
- `Bundle`'s copy of the fields of `BundleFile`, two of three traversals of nested code objects, and second copies of the check of a validation layout,
  of the test for a batch of strings and of the `--set` option.
- `ReadValues.reached_objects`, `validity` of `issue_certificate`, and `cursor` of `can_readmit`.

## Tried and reverted

One refusal replaced `model/stored_order.py` and `renumber_optimizer_state`, which give a state of 0.2.0 its parameter indices. It saved 44 more lines. But it
also refused a Task whose optimizer takes its parameters from the unsplit model, and whose run continues correctly without them. Whether a builder
depends on the order shows only when it runs in the stored order, which is the removed code.

## Kept

Savings are estimates from reading, unless they are a file's length.

| Candidate | Saves | Why it stays |
| --- | --- | --- |
| One object traversal instead of six: `namespaces`, `private_generators`, `read_values`, `shared_variables`, `value_snapshot`, `state_guard` | 200 of 1,244 | States store the paths of the first, and seeds derive from those of the second. `state_guard` must refuse whatever it does not know, and the others must skip it. |
| `ValueSnapshot` instead of the search for auxiliary losses in `client/model_check.py` | 55 | It follows only the user's modules, so it would miss a loss that an installed library's function reads from a global. |
| `inherited_seals.py`, `content_check.py` | 164 | See [upgrade-emulation-removed.md](upgrade-emulation-removed.md). |
| `former_runs.py`, `former_splits.py` | 106 | The first is the refusal of 0.3.0's splits. The second continues the runs of 0.4.0. |
| The former defaults of the ledger and of `simulation.json` | 30 | Stored runs would change their schedule and deferral, or a simulation would not match its own workload. |
| The guards for a single replica's old bundle | 45 | Nothing else prevents a second cluster after a disk loss. |
| `deployment/versions.py` | 37 | It also names the side to upgrade for later releases. |
| `ProcessPoolExecutor` for `tuning/workers.py` | 30 of 119 | Before Python 3.14 it cannot kill a running call, and progress needs another channel. |
| Jinja2 and Matplotlib for `audit/markup.py` and `audit/charts.py` | 80 of 163 | Every clinic would install both, and the charts would lose their tooltips and the page's colors. |
| Pillow for the PNG encoder; SciPy for the AUROC | 15 | Pillow is optional, and each is under 10 lines. |

All of them together are about 760 lines. Anything larger is a documented feature. An earlier design review estimated the trial at 550
lines, the automatic schedule at 400, deferral at 450, and step capture with the native sgemm at 1,070. They stay, and even without them the source
would be larger than that of 0.4.0.
