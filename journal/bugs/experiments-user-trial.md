# A user's trial of packages, policies, the queue and `gpsl evaluate`

## Method

Someone who had not written these features used only the `gpsl` command, on 3 replicas and 4 clients as local processes without an installed Task.
The clinics had 1,500, 500, 90 and 0 training samples, and 400, 151, 77 and 60 validation samples. The server half had batch normalization and dropout.
The reference was plain PyTorch on the same files.

## What was right

| Check | gpsl | Reference |
| --- | --- | --- |
| `evaluate` on a fresh cluster, and queued behind a paused run: pooled loss and accuracy | 1.092458, 0.361919 | 1.092458, 0.361919 |
| `evaluate` of an earlier run's export | 0.617887, 0.754360 | 0.617887, 0.754360 |
| `run compare`, frozen with a row store minus trainable: pooled loss | +0.3030 ± 0.0496 | +0.3030 ± 0.0518 |
| The same, accuracy | -0.2006 ± 0.0388 | -0.2006 ± 0.0368 |
| The same, loss at the smallest clinic | +0.7506 ± 0.218 | +0.7506 ± 0.197 |

The reference intervals are 1.96 standard errors of the paired differences. Each clinic's metrics agreed too.

- Names select a run in `audit`, `report`, `export`, `run metrics`, `run wait`, `run compare` and `run delete`.
- Weights with another shape, without one half, in PyTorch's own format or with NaN each give an error that names the cause.
- A policy with a byte order mark and CRLF works. Of 15 wrong ones, 14 are refused with the file and the cause. The other had a wrong `time_zone` without hours, which has no effect.
- Links, a FIFO, 2 GiB, names that differ in case, a name that is not UTF-8, and loose or archived keys are refused. Bundles are omitted.
- A missing library is named with its client or its replica.

## What was wrong

| Defect | Fix |
| --- | --- |
| `run delete b` took an unknown name as an id prefix. With 16 runs, a one-digit name matches exactly one id 38% of the time, and that run's model would be gone. Repeating the deletion of a queued run named `b` is enough. | A prefix needs 8 characters. |
| A client's state directory was packed with its private `masking-key`, as `--task-dir .` does in the tutorial's layout. So was `key.pem.gz`. | The directory is omitted, and the compressed key refused. |
| `evaluate` waited for ever if no clinic had a training sample, which is the usual case of an external validation. | In an evaluation, a client without training samples reports its validation layout. It counts only if no client has a training layout, since training labels may be class distributions. |
| After that fix, `run compare` took the first clinic, here the largest, for the smallest. | Without training samples, the common validation samples rank the clinics. |
| If a queued Task's `load_dataset` raised, or a clinic refused the run, `run wait` and `evaluate` printed only "waits for north", and `run list` only `starting`. Only `status` had the cause. | All print it, and `run list --json` has `problem`. |
| After `evaluate`, `run metrics` described the evaluated file, while `export` wrote the trained run. | Both default to the trained run. |
| `run continue` after `evaluate` failed with a message about epochs. A failed evaluation was reported as paused after the command had stopped it. | Both messages name the cause. |
| `audit` and `report` had only `--run-id`, and all other commands only `--run`. | They accept both. |

An evaluation without training data would also have set every client's last known sample count to 0, which understates an absence in the next run.
The first fix ignored the counts of every evaluation. The simulation's checker refused that in 2 of 12 seeds, because a known count became unknown.
Now only an evaluation in which all counts are 0 is ignored.

Afterwards, an evaluation with empty training datasets, a frozen half, `OneCycleLR` and a killed leader equalled the reference (loss 0.9209), and the next run
validated all 688 samples. The simulation of evaluations under random faults passed 113 seeds. Image datasets and installed Tasks were not part of the trial.

## What remains

The continuation has [since been fixed](evaluation-ends-continuation.md).

**`evaluate` still ends the previous run's continuation.** The command now warns before it submits, and asks in a terminal. It does not refuse without one,
because scripts evaluate after a run as a rule. Making the earlier run current again was not tried. It needs all of these:

- The ledger keeps the whole `RunState`, with its sampler, where it now keeps a `PastRun`.
- The audit accepts a run whose entries are not contiguous.
- A client accepts a package that was signed before the evaluation's, which its rollback check refuses.

Smaller ones:

- A client with `task_source = "local"` and no installed Task exits with a clear message, as in 0.4.0. The operator sees it as absent, not as refusing.
- `gpsl audit` of an evaluation exits with 1, as "unverified", because it has no step.
- A run that fails holds the queue until an operator stops it. Skipping it would end a run that `gpsl run resume` could have saved.
- Data under `--task-dir` is packed like any other file. Only the printed file count and size show that.
