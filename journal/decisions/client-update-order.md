# The order of client-side updates and server-side steps

**Problem.** In a pipeline, the server-side steps run ahead of the client-side updates by a distance that depends on the network. 0.4.0 searched the bytecode of
hooks and schedulers for the variables that they read, and undid later steps' assignments. It missed dicts, computed names and optimizer subclasses.
At 2 × 3 on real processes, a hook that reads a dict gave three different models in three runs: with a 1 ms round trip, with 10 to 40 ms, and with that and a leader kill. So did a `LambdaLR`.

| Option | Result |
| --- | --- |
| Steps wait for every update that runs the Task's code, including a `LambdaLR`'s function | Right, but a prototype fell from 37 to 19 steps/s at 2 × 3 and 40 ms, and from 142 to 43 at 1 ms (single runs). The reference uses a `LambdaLR`. |
| The same, except for functions that reach only constants | Rejected on paper. `lambda step: step / self.warm_up` would wait, and a global number can be rebound. |
| **Advance PyTorch's schedulers with the server-side steps, and wait for any other code** | Chosen |

The scheduler's functions then run at a fixed point among the steps, so it does not matter which of the Task's values they read. Each window keeps the groups' options
and the scheduler's state for its update. A function that holds the optimizer or a tensor could read what the updates change, so its steps wait.

**Result.** Both Tasks give bit-identical weights in the three runs. `tests/replica/trainer/test_hook_values.py` draws the distance and a failover from a seed.
The loss may now also step a `ReduceLROnPlateau` of the client half, which was refused.

**Cost.** The trainer's CPU time for a window of the synthetic Task, as medians in ms, on a loaded machine:

| Schedule | 0.4.0 | Now |
| --- | --- | --- |
| 1 × 16, alternating | 7.6, 6.7, 6.8 | 5.9, 4.9, 7.7 |
| 256 × 16, alternating | 248, 238, 250 | 284, 315, 246 |
| 256 × 16, both at once on one core, so that the load is equal | 258, 239, 245, 280 | 259, 234, 244, 273 |

**Found on the way.** An update scales the rate by the window's length, and then restored it. That discarded a hook's `group["lr"] /= 10`. The change now stays.

**A loss that reads the client half.** If it first did so after step 4, two simulations at 2 × 3, one with latency and a leader kill, still differed by 0.002.

| Option | Result |
| --- | --- |
| Wait whenever the Task can reach those weights | Rejected on paper: it slows every Task that keeps its model in an attribute |
| Fill them with NaN during the steps, or intercept reads with a tensor subclass | Rejected on paper: a log gets NaN, and a detached alias escapes the subclass |
| **Load the weights that computed the window's activations, which the trainer has anyway** | Chosen. The two simulations are bit-identical. |

The optimizer's state has no such copy, so a read of it pauses the run. The guard alone adds 0.08 ms of CPU to a window of 256 steps with 8,000 client-side
parameters, and 2.2 ms with a million (medians of 200). Each update in the middle of a window repeats the copies.

## `--lr-factor`

Bytecode also decided whether code assigns a rate, and should see it unscaled. Code that assigned a rate and read it by another route silently got the
wrong one, and an optimizer's own assignment lost the factor. Now all code sees scaled rates, and only a scheduler's `step` may change one, in either half.
The comparison uses the identity of the float, because an assigned constant can equal the scaled rate. The price is that a warm-up without a scheduler cannot use the option.
