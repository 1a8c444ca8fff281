# The tests that 0.7.0 changed or removed

**Problem.** Release 0.7.0 deletes several mechanisms with their tests, and a deleted test can hide a lost promise.

**Method.** This is a model-run review, independent of the changes. It read every changed or removed assertion, timeout, seed, parameter and expected failure since e5df9183.
Then it ran 20 deleted or changed test files of 0.6.0, with 603 cases, on the new source. A case that now gets a refusal is safe. A case that no longer raises, or that gets other weights, was examined alone.
That run found the lost refusals: in the diff, each was one missing parameter among many that had gone with their analyses.

## Weaker

The open rows are known issues. Those marked * have an expected failure in `tests/known_issues/test_state_rule_limits.py`.

| Test of 0.6.0 | What 0.7.0 does | State |
| --- | --- | --- |
| A dataset method is refused if it sets what the loss reads through `getattr` with a default, a `cached_property` or a cached function | The server side silently trains without the change. | Open* |
| The same, through an environment variable | As above | A documented limit |
| A step's counter in a library's object that owns a file is refused | A failover silently resets it. | Open* |
| A step that keeps a file's descriptor is refused | A failover copies the number. | Open* |
| Declared ids that count rows, or that a load separates from their rows, are refused after a move | Ids are trusted, so samples can repeat. | Open, by design |
| An augmented dataset without ids is not validated | It is validated, and an augmented copy of a trained sample can enter. | Open, by design |
| A redrawn `random_split` or a label filter keeps an open epoch | The moved samples are withdrawn, on record. Most cases of `test_label_changes.py` now use `split_dataset`. | A loss, but not a silent one |
| Moved parts with equal ids and private generators keep their samples; a new key without state accepts rounded inputs | The samples are withdrawn, or the client departs. | A loss, but not a silent one |
| A row that depends on its batch gets the value of one pass on all samples | It keeps the value of its batch. | Documented; it equals a plain loop |
| An expected failure: `ndarray.resize` in a dataset method | It had left the known issues, but still fails for an attribute that the method has added. | Listed again* |
| An expected failure: a continuation loses a rate change at a rate of 0 | It had left the known issues unfixed. An assignment is now noticed, but not a `ReduceLROnPlateau`, which assigns nothing there. | Partly fixed, and listed again |
| A counter before the cut is refused at the start | The leader refused only the step that differs, and a client counted its own passes, so its activations could change earlier. | Fixed |
| A step's read from an `io.BytesIO`, and a dataset method's change of a module that it first imports, are refused | Both silently gave other weights. | Fixed |
| Three pinned simulation seeds commit a window | A stopped run also passed. | Restored |
| Shared helpers, the leader's refusal of a counter, the scope of the generator search | Still true, but untested | Restored |
| Unfinished runs from before 0.6.0 open from their snapshots | Only their logs were replayed. | Restored |

## As strict, or gone with a feature

| Tests | Verdict |
| --- | --- |
| Consensus simulation | Stricter: it counts the copies of each entry and blob, and has two more planted bugs. Changes of the replicas run 24 seeds instead of 12, for the same assertion. Early blobs replace prefixes. |
| Consensus scenarios | As strict. A leader retains nothing for a hung follower, and writes in lanes, each of them in order. |
| Cluster simulation | Deferral's checks, planted bugs and cases are gone, and no other limit changed. Changes of the replicas run their 12 seeds, and further ones until each kind has occurred, which is as strict. Without deferral's random draw, a seed's scenario differs, so a pinned seed may no longer reach its original defect. For grouped commits the checker bounds a window's length, and still checks each row. |
| End to end | As strict. Added samples without ids now cause no departure. A return replaces a deferral, and `assigned_rates = "discard"` replaces `"repeat"`, again with exact rates. |
| Audit of returns | The limits are as strict. "Drops nothing" and the share of repeated deferrals went with deferral. |
| Compatibility | Each release's finished run still opens, audits and exports the same bits. Unfinished runs from before 0.6.0 are audited, and their weights are read, but not through `gpsl export`. Their continuation, inherited seals and former splits are gone. |
| Use logs, order proofs, probes, snapshots | Gone. Each position must now keep its sample, which is stricter than a departure. Most expected failures of lost state now pass. |
| Data-flow analyses, views, `id` keys, cached results, repeated rate changes | Gone. Apart from the rows above, each former case is restored bit for bit, or refused. |
| Outputs that are not batch-first, and the file of activations | Gone. Each layout now expects the refusal. |
| `labels.csv` | As strict. A file's age now counts from the client's first observation, so the tests set that time, and one known issue's script waits 30 s instead of 4. |
| Read-ahead and `prefetch_samples` | Replaced by the tests of the loader processes |
| Exit codes of the lookup and of `run wait`, format versions, messages | As strict |
