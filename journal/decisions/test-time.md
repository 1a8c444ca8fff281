# The tests' running time

`make test` took 10.5 to 12.3 minutes on 2 cores, against a limit of 10. All tests took 20 minutes on 32 cores, 14 of them in
one test with a fault at each of 101 changes of the schedule. Every figure below is from a machine with other load.

## Default tests

Profiles showed no single waste. A cluster test spends a quarter of its CPU time on imports, and a ninth on the TLS handshakes
of status polls. The cluster simulation's profile is flat.

| Change | Effect on 2 cores |
| --- | --- |
| Mark the cluster tests slow whose logic a simulation or a unit test covers | Not enough: 1,053 CPU seconds were left |
| Also the seed searches for planted bugs, which test the checkers; three workers instead of two | 969 CPU seconds, 8.6 minutes |
| Also further cases of cluster tests, and the emulated device; no garbage collection during test collection (14 to 9 s for each worker) | 889 CPU seconds, **7.7 minutes** |

Rejected:

- A higher garbage collection threshold. Collections take only 3% of a simulation, at any threshold.
- Starting each search for a planted bug at the seed that finds it. Every change of the simulation moves those seeds.

The default tests keep two failovers on real processes with bit-identical weights, the deployment guide with a leader kill, the
last release's stored runs, and every seed of the simulations without a planted bug. CI runs the slow tests too.

## Slow tests

The 101 faults are four cases of consecutive faults, each compared with an undisturbed run: 6.7 minutes at most. Tests with a
timeout of their own start first on separate workers. The slow tests take 10.9 minutes on 10 workers, and are now bound by their
total work of 5,900 worker seconds.

## The DenseNet deployment test

It asserted that some validation loss is below that of step 10, which failed under the integrated update. Rehearsals of its 40 steps
at B = 8, means of 6 seeds:

| | Exact | 2 × 2, integrated | 2 × 2, `"optimizer"` |
| --- | --- | --- | --- |
| Training loss of the last 10 steps | 0.085 | 0.089 | 0.102 |
| Held-out loss at step 40, with batch statistics | 0.014 | 0.022 | 0.018 |
| Validation loss at step 10 | 1.47 | 0.45 | 1.16 |
| Validation loss at step 40 | 0.21 | 1.11 | 0.97 |

All three learn equally. The validation loss swings because the running statistics of the server half's BatchNorm lag the
activations, and the integrated update failed the assertion by starting lowest. Its swings last longer, though: until step 110 in one
seed, where exact training had settled by step 30. The test now runs the default update and bounds the loss with batch statistics.

The table predates the update's acceleration of damped directions. With it, 4 of those seeds have a validation loss of 1.29 at step 10
and 0.20 at step 40, against 1.80 and 0.31 in exact training.
