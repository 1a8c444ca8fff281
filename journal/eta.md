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

The last two miss: while a client's cost per step is below the noise of a round, nothing that the leader sees reveals it. Clients could
report their own time per sample, at the price of a field in every reply.

In a real run of the reference without a trial (seed 3, 959 s on a loaded machine), the ratio stayed between 0.83 and 1.96 from the first minute
until the last 30 s, with a median of 1.01. The ETA foresees neither a failed trial nor the second ramp of layers that begin to train later.
