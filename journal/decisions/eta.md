# The remaining time

The staleness grows a thousandfold during a run, so the step rate of the first minute says little. The first estimate counted the remaining
rounds at the current time per round. With a trainer that takes 30 ms a step, it was far below the trainer's own minimum. It also lived in the
simulator, so `gpsl status` had none.

Now the leader splits a round into a latency and a time per step (`schedule/speed.py`). The command line applies both to the controller's
forecast (`schedule/eta.py`), because planning a long run's windows would block the leader's event loop.

The estimator was developed against the timing model: 117,188 steps, a staleness of 1/24 or 1/60 of the steps so far, depth 2.

| Part | Why |
| --- | --- |
| The trainer reports its time per step | It cannot be inferred while windows have one step. |
| The latency for k times the participants is the expected maximum of k observed ones | On the reference, a round takes 1.1 s with one step's 167 clients, and 4 s with all 900. A constant round trip stays constant. |
| A regression on steps and participants, less 4 standard errors | It finds what all clients share, such as the leader's link. With ordinary standard errors, one long stall in the latest round gave 5 to 38 times the true time. HC3 errors removed that. |
| A client that is later than the others in 5 rounds in a row gives a time per step | With 30 ms a sample at 900 clients, the ETA was outside a factor of 2 for 1,200 to 1,700 s of 12,900, because stalls hid the slope. Now for 350 s. |
| That only once windows have grown fourfold | Before, the weights' transfer counted as a cost per step: 20 times too long at 0.2 Mbit/s. |

ETA divided by the true remaining time, after the first minute:

| Modelled run | Seeds | At 60 s | Median | Time outside a factor of 2 |
| --- | --- | --- | --- | --- |
| The reference | 8 | 0.52 to 1.49 | 0.75 to 1.26 | At most 40 s, near the end, where one stall decides |
| With 30 ms a step | 2 | 0.96, 1.14 | 1.06 | None |
| 25 kB a sample at 10 to 100 Mbit/s | 2 | 0.64, 0.77 | 1.2 | None |
| 20 ms a sample at 80 clients, no stalls | 2 | 1.2 | 1.08 | 160 s of 8,400, in the last rounds |
| 30 ms a sample at 900 clients | 2 | 0.06, 0.09 | 1.2 | 350 s of 12,900 |
| 90 clients at 0.2 to 1 Mbit/s | 2 | 0.66, 0.20 | 1.5 | 320 and 520 s of 3,000 (0.17 to 6.9) |

The last two missed, and I wrongly guessed that, while a client's cost per step is below the noise of a round, nothing that the leader sees reveals it.

In a real run of the reference without a trial (seed 3, 959 s on a loaded machine), the ratio stayed between 0.83 and 1.96 from the first minute
until the last 30 s, with a median of 1.01.

## Regressing on the sample counts

The leader chooses each client's sample count at random, and sees each reply's time. That is an experiment, and it needs no growth of the windows.
`schedule/client_speed.py` replaces the table's last two parts. It was developed on 22 modelled workloads with seeds 1 to 7.

| Change | Its own effect |
| --- | --- |
| A slope across the clients of one window, from the medians of the small and the large ones | 30 ms a sample at 900 clients: 0.13 → 1.05 at 60 s |
| A Theil-Sen slope across the windows of each slow client | Finds one slow client among fast ones, and slow links. With the slopes' quantile 0.25, slow links fell to 0.39 to 0.53; with 0.4, to 0.45 to 0.68. |
| A round takes the longer of all its steps, and of the latency plus one window's steps | The sum counted overlapping work twice. A trial's median: 1.33 and 1.77 → 0.90 and 1.21 |
| A window without a backward phase costs the clients half | The end of a trial with slow clients: at most 3.1 and 3.6 → 1.9 and 2.2 |
| The rounds' regression takes the larger of two standard errors | One stall no longer gives 38 times the true time |
| It also controls for the number of windows | 0.7 MB of weights at 2 to 10 Mbit/s: 4.4 → 1.2. Their transfer had counted as a time per step when the depth grew. |
| A slow client must also be slower than nearly all small ones | A real run of 10,000 clients showed 50 minutes, and 15 three minutes later. A model of unevenly loaded hosts reproduced that (5.8), and now gives 1.2. |
| Rejected: subtract the time that a request waits for the client's previous reply | Worse: 0.12 on slow links, and 11 with a saturated leader |
| Rejected: require 90% of a client's slopes to be positive | Misses one slow client with 10% noise (0.06) |

ETA divided by the true remaining time, from 60 s to 90% of the run, on the unseen seeds 11 to 13. Seconds outside a factor of 2 are the worst seed's.

| Modelled run | Its seconds | Before | Now |
| --- | --- | --- | --- |
| The reference without a trial | 670 | 0.73 to 1.37 | 0.57 to 1.31 |
| With a trial that passes | 130 | 0.18 to 1.73; 23 s | 0.15 to 1.38; 63 s |
| 20 ms a sample at 80 clients | 7,700 | 0.06 to 1.01; 127 s | 0.96 to 1.07 |
| 30 ms a sample at 900 clients | 12,100 | 0.07 to 1.30; 337 s | 1.03 to 1.43 |
| 300 ms | 120,000 | 0.05 to 1.03; 2,211 s | 1.00 to 1.08 |
| 30 ms, lognormal by client | 63,000 | 0.05 to 1.04; 2,139 s | 0.88 to 1.13 |
| 30 ms, with a trial that passes | 9,800 | 0.07 to 3.54; 3,209 s | 1.13 to 2.27; 332 s |
| One client with 100 ms | 18,000 | 0.07 to 1.16; 487 s | 0.25 to 1.24; 72 s |
| 900 clients at 0.2 to 1 Mbit/s | 3,300 | 0.22 to 1.66; 170 s | 0.82 to 1.81 |
| 90 such clients | 1,800 | 0.14 to 1.39; 10 s | 0.16 to 1.67; 4 s |
| 25 kB a sample at 10 to 100 Mbit/s | 9,300 | 0.11 to 1.21; 308 s | 0.71 to 1.45 |
| X-ray sizes on those links | 15,900 | 0.48 to 1.70; 30 s | 0.44 to 1.49; 111 s |
| Unevenly loaded hosts | 620 | 1.07 to 3.16; 90 s | 0.94 to 4.73; 9 s |

In a real run of 10,000 clients without a trial (22 minutes), the ratio stayed between 0.77 and 1.43 from the first minute until the last 30 s.

Of all 66 runs, 48 left the factor of 2 at some time, and now 10 do. A run of 16 rounds is decided by single stalls. The ETA cannot foresee a trial's
verdict, so it shows both outcomes. Nor does it foresee the second ramp of layers that begin to train later.
