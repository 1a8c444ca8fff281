# A staleness ramp for every model, and a trial that loses no step

Independent Tasks later broke several of these constants. [That entry](high-adam-rate.md) has what replaced them.

## The problem

The [earlier schedule](automatic-schedule.md) had a cliff: 19 rounds, some hundreds, or exact training. Its failed trial also discarded committed steps.

## The ramp

With the [integrated update](integrated-update.md), accuracy improves steadily with the rounds, so the question is only how many a model needs. The staleness is the
completed steps divided by 20 √r, up to the run's steps divided by 80 r. It starts at 1/2,500 of the run, divided by r², which gives 133 rounds at r = 1. The table below
was measured with a start of 1/7,300 and 155 rounds; real runs with a failed trial then took 17 to 20 minutes on an unlucky stall trace.

No measurement was found that predicts r. The adapted damping and the share of limited steps point in opposite directions for the fields Task and the transformer. So r
follows from the model's sizes, which also lets `gpsl plan` promise a time:

| Input | Evidence |
| --- | --- |
| Trainable parameters × values at the cut, over 200,000 | Random Tasks (at most 170,000) pass at 155 rounds. Findings (2.7 million) loses 0.5 at 186 rounds and 0.3 at 680 and 1,360. |
| At most 56 × the client's share of the parameters, or 3.5 | ResNets (6% or less) pass at 390 rounds. The transformer (66%) loses 0.9 at 186 and nothing at 2,730. |
| At least √(Adam's rate / 0.003), up to 3 | The one miss of 165 fresh random Tasks (index 1015, a rate of 0.01) lost 0.73 at r = 1 and 0.07 at r = 2. |

The last row was added after those Tasks were seen, so the published suite uses yet other indices and seeds. The first row is a fit to few models: a tiny client half
that needs many rounds gets too few.

Two of 216 fresh random Tasks then lost 0.7 points, and the transformer 0.95 at 40,000 steps. More rounds did not cure them, so the transformer was first made exact.
The cause was [in the update](integrated-update.md#why-a-transformer-still-lost). With that corrected, r is at most 8: the findings Task is at −0.20 ± 0.26 with r = 6 and
+0.03 ± 0.17 with r = 8, and the fields Task at −0.16 ± 0.31 with r = 4 and +0.43 ± 0.33 with r = 8. The ramp of small models kept its 133 rounds, so that the gain is a margin for unseen Tasks.

That limit held for the transformer at 8,000 and 40,000 steps, and failed at 117,188: −0.78 ± 0.22 with a staleness of 182. So a long run needs more rounds, which no short study showed.
A very large client half now gets a staleness of at most 64, and the transformer −0.03 ± 0.06. Half of that staleness gains nothing (−0.21 ± 0.19).

Counting the ramp from step 0 lost up to 1.4 points when a scheduler unfroze the client layers after a third of the run. It now restarts there, and the worst such Task loses 0.1.

## The trial

The ramp takes the reference 12 minutes, against 2.5 before, so a trial stays. The same update serves, with other constants. Points on the reference's smallest clients, 2 or 3 seeds:

| Rounds | Damping, inertia, rate gain | Staleness | Adam | SGD |
| --- | --- | --- | --- | --- |
| 13 | 1, 0.4, 1.5 | Two thirds of the completed steps | −2.3 | −4.7 |
| 13 | 0.35, 0, 1.5 | The same | −0.6 | −1.1 to −1.4 |
| 15 | 0.35, 0, 1.5 | Half of them | −0.2 | −0.7 |
| 19 | 0.2, 0, 8 | The earlier plan | −0.4 | −0.9 |
| **16** | **0.25, 0, 8** | **0.37 of them, and 0.8 after a tenth of the run** | **+0.25** | −0.4 |
| 16 | 0.1, 0, 8 | The same | −0.8 | −1.0 |
| 22 | 0.25, 0, 8 | Two thirds of that | | **−0.2** |

On random Tasks, that plan loses over 0.5 points on 63 of 136, and up to 18. The verdict must reject all of those:

| Signal | Result |
| --- | --- |
| The residual, with the first row's damping | Useless: the reference was among the worst, since an overdamped layer always lags |
| The residual in the last measured round | At most 0.0028 for the reference. Tasks that lose 0.6 to 1.4 points have 0.0009 to 0.0031. |
| The drift in that round | −0.07 to 0.01 for the reference, and 0.08 or more for those Tasks |
| The share of the movement limit in use | At most 0.26 for the reference, and 0.36 or more for those Tasks |

All three must hold. A failure costs only time, so the limits are strict, and **only about 3% of random Tasks pass**, although half would lose nothing. The others pay 12 to 14
rounds, a tenth of their time, for the chance. The synthetic task itself fails at B = 128.

The sign-dependent inertia, with the velocity dropped on a reversal, brings the reference to −0.19 ± 0.12 in 13 rounds. Eleven rounds with an inertia of 0.8 lose 3.6. But the drift at the verdict is then 0.3 to 0.4,
as for the Tasks that must fail, so the trial keeps 16 rounds and no inertia. After the basis moved behind the step, about 400 random Tasks ran the trial again: 16 passed, and the worst of them lost 0.43.
That change also [moved the reference's drift to its limit](../bugs/trial-abandons-the-reference.md).

**More samples failed the trial.** With 300 million at B = 2,048, the reference's drift was 0.77 against a limit of 0.38, although its accuracy was fine: the drift is relative to the noise,
which is ten times smaller. With 1.5 times the rounds the last drift is 0.10 against 0.06, and with 2.2 times 0.02. At 90 million it is 0.16, 0.08 and 0.02 with 1, 1.3 and 1.7 times.
So the rounds grow by 0.42 for each doubling beyond 32 million samples.

A test with an absurd rate showed that a model whose units have all died passes every limit, since it has no gradient. The loss must now also have fallen by a tenth.
Departures could end a run before its verdict; it is now abandoned instead. Under a memory limit the trial first gave up depth, and the reference failed it at 512 MiB; it now keeps
the depth and shortens the windows.
