# One drop guard for every loss

## Problem

The guard covered timeouts only. Later tests removed samples in five other ways, and each run ended as
"finished": a clinic offline at the start (accuracy on its class 0.00 instead of 0.91), epochs that a departed clinic
missed, a lost mount (17% of the pool), a half-written CSV, and one bundle on two hosts. Each had its own code path,
and most had a sentence in the docs that excused it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a loss measured against? | The largest count that a client has reported in the run | The previous epoch's count: 4% an epoch passes forever. The previous run's: another Task has other counts. |
| Which clients count as affected? | Absent ones, and those short of more than the limit | Any client with a loss: 0.01% of corrupt files touches most of 900 clinics |
| What happens to a report that the guard refuses? | Its window waits, and the request is repeated | Pausing the run: the operator would have to resume it after the mount is back |
| What does an operator accept for unreadable samples? | Any number from that client in this epoch, and that number later | The samples found so far: the guard would trip again every few windows |
| What is an accepted timeout? | A departure that allows a return | The operator's drop, which excluded the clinic for the whole run |

## A corrupt file or a missing mount

Both raise `FileNotFoundError`, and a small clinic often has one sample in a window, so the request alone cannot tell.
The client looks at three groups: the request, 64 random samples, and the failed sample's neighbours in the sorted list.
The neighbours find a directory with 10 of 100,000 samples, which random probes never would.

A false burst costs one timeout, so the threshold matters. By the binomial distribution, 4 failures in a request of 40
occur in 0.07% of the requests if 1% of the files are corrupt, and 6 in 60 in 0.003%. The threshold is 6, and 10% of
the group. After the timeout the guard judges the probes' low estimate, not the few samples found, so a lost mount drops
nothing before the operator decides.

The first timer was the time since the first report. A leader that is paused for longer would then take a stale second
report as proof. It now adds up the gaps between reports, two retry intervals at most each.

## The audit rejected a run with a lost mount

The class test assumed that a stratum's used rows are exchangeable. A class that becomes unreadable in mid-epoch breaks
that, although every drop is on record. Ending the strata at each `DropSamples` entry is not enough, since an entry names
samples up to `pipeline_depth` windows ahead. They now end at every eighth slot of an unreadable sample.

## Two hosts

Preferring the first process is not enough: after a failover either one is first, and a client with an empty disk must be
able to rejoin. So the epoch also commits a fingerprint of the data. A hash of some samples would call a library upgrade
a change of data. A random projection of 8 standardized inputs, one byte each, tolerates rounding.

## Inputs scaled by 1e6

Weight gradients are masked, and activations were a poor signal: tanh or a normalization layer hides the scale, and their
honest size changes as the weights train. Inputs depend on neither the weights nor the label mix, so the limit is fixed
when the epoch opens, and the client checks it in the pass that already looks for NaN. The ratio of 100 also catches
pixels left at 0 to 255.

Floating-point labels can be compared too, but not value by value: a heavy-tailed target, or -9999 for a missing one, would hold a valid
run. The median of the 8 probed samples ignores those. Its price is that labels that are mostly zero are not compared. Integer labels and
int64 inputs cannot be told from valid ones, because only the Task knows whether they are measurements or ids. An index beyond an
embedding or the classes raises an error.
