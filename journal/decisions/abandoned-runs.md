# Abandoned runs

## Problem

In 0.2.0 a failed trial restarted the model inside its run. The first 3 to 7% of the steps stayed committed, and their
samples counted as used, but the final model had not learned from them. That breaks P1.

## Options

| Option | Verdict |
| --- | --- |
| Rewind the run to step 0 | Not built. A saved step would be undone, and the chain, the records and the audit all assume that steps only grow. |
| `StopRun`, then `StartRun` | Not built. A failover or an operator's command can come between them, and every waiter sees a run that has ended. |
| One `StartRun` that names its predecessor | Chosen. No state lies between the runs, and all code that separates runs already works. |

The entry replaces the commit of the window that decided. The decision follows from committed values, so a new leader
reaches it again. The entry carries the inherited departures and acceptances as ordinary commands, so the state machine
and the audit apply them with their existing rules, and a run's part of the ledger stays self-contained.

## What the successor needed

- The holdings. Without them, a client that dies during the switch has no known size, and only the operator can continue.
- The operator's initial weights, which were released at initialization. A run with a trial now keeps them. A run of an
  earlier release has lost them, so it is never abandoned.
- The ids of the operator's requests. A `StartRun` that is repeated after a failover must not be refused because the
  run that it started has already been replaced.
- Fresh module-level generators. A Task is constructed again for each run, but its module is not imported again, so a
  global `default_rng(7)` would give the second run in a process another data split. `load_task` now resets them. That
  alone was wrong: the evaluator also loads the Task, between two steps of a window, so it has to restore them.

## Cost

The successor takes a new inventory, which is one round through all clients. Reusing the first one would save that, but
would miss clients and samples that arrived meanwhile, so it would differ from a run started without a trial.

The reference's 900 clients, links and stalls at 32 × 8, with a failure injected in window 24, once, on an overloaded
machine: 9.8 s from the abandonment to the successor's first request, all but 0.4 s of it waiting for one stalled
client. The rounds of that run took 1 to 34 s.
