# Rewriting the manual, and trying it as a new user

## The problem

The manual had 24 flat pages and 40,800 words. Each fixed bug had appended an exception to a paragraph, so the rare case often came before the
common one. The README had no Python. A clinic's administrator had to collect the steps from five pages, and a privacy officer from four.
Most measured figures were of release 0.3.0. Nothing checked a link, and one page had merge conflict markers.

## Options

| Option | Verdict |
| --- | --- |
| Keep the pages, and add the tutorial and four guides in front | About 5,000 more words, and every fact twice |
| Keep only the common cases, and leave the rest to docstrings | Shortest, but a limit that a user meets would be in no page |
| Give each fact one page by its reader, and rewrite it there | Chosen |

The new pages were paid for by moving [old figures](earlier-figures.md) to the journal and the notes on 0.3.0 to the changelog, and by cutting how
each check samples, as opposed to what it can miss. A script compared the code spans and quantities of the old and the new text, and a reading of
both followed. The first draft had lost about 20 facts, such as that a dataset wrapper must pass `sample_groups` on. They were restored.

`tests/docs/` runs the README's Task and every command of the tutorial, resolves every link and anchor, and requires every setting and option to be
documented. It also requires each message in a table of messages to occur in the source. The old table had paraphrases, which nobody could search for.

The old example Task read `client.sample_count`, which exists only in a simulation, so it could not be deployed. The tutorial's Task reads files,
and the same file runs in the simulation and on a cluster.

## The trial

A wheel was built from a clean export, and installed into two new environments outside the checkout, with the pinned constraints. All hosts were
processes on one loaded machine, so the times are only indicative. The systemd units were not used.

| Step | Result |
| --- | --- |
| The demo | Passed its audit |
| The tutorial, literally | 90 s. Three audits passed, and the leader kill left the weights file byte-identical. |
| The tutorial's Task as a package, on hosts without it, with one clinic's approval | Trained and exported |
| The frozen X-ray recipe: 3 replicas, 4 clinics, 600 generated images of 96 pixels, B = 32, 2 epochs | See below |

One clinic was off at the start. The other three uploaded both epochs and were killed, and only then did the fourth start. So no step had more than one
clinic online. The run finished its 38 steps, validated all four clinics, dropped nothing, and passed its audit. A second run had random weights at
every host, `--initial-weights`, and a leader kill at step 8. It finished likewise, and its export had the initial client weights.
Both used `cluster.toml` with the frozen settings added. A third, with the leader kill too, used the example's `frozen.toml` at these sizes, and passed.
That file then had a whitened bottleneck, which a higher learning rate has since replaced.

| What got in the way | Fix |
| --- | --- |
| Before step 0, the status showed nothing of the store, and the client list had 0 samples for clinics that had uploaded everything. Nobody could tell that a clinic may switch off. | Both show it now. |
| A client's log had no line for its uploads | It has one. |
| At a clinic that had been offline, `gpsl audit --sample-id` said "not used up to step 0" of a trained image | It adds that a later step may have used it. |
| `gpsl run start` took 82 s on the busy host, because it built the model on all cores | It uses one thread, and took 15 s. |
| A clinic that awaits a delivered Task got only `ModuleNotFoundError` from its check and its first start | Both name the remedy, and so does the guide. |
| The recipe guide's `gpsl plan` command failed on the tutorial's `clinics.csv` | The guide names the columns. |

`hf_hub_download` failed at times with `OverflowError: timeout is too large`. That is no defect of gpsl: the machine's `HF_HUB_ETAG_TIMEOUT` exceeded
what `epoll` accepts, whenever the client opened a new connection. The trial therefore set `task.weights` to a file. The example asks the Hub each time
that it builds a model, so a file is also the safer choice for a deployment.
