# A frozen X-ray model

## Problem

Prefetch needs frozen client layers, and freezing cost the X-ray example about 0.5 points of AUROC at its own cut. The aim was a deployment file within
0.3 points of the trainable model, with the same bytes for each image if possible.

## Options

`experiments/quantization/study.py --steps 2000`, with seeds 201 and 203, `qint4` and a rate of 0.00035 unless stated. One run takes 20 to 27 CPU minutes.
Two seeds resolve about 0.2 points.

| Client half | Seed 201 | Seed 203 |
| --- | --- | --- |
| Trainable, `layer1` with 80 channels | 0.9408 | 0.9403 |
| Frozen, with 128 channels | 0.9348 | 0.9346 |
| Frozen at `maxpool`, 80 channels | 0.9373 | 0.9346 |
| The same in `qint8` | 0.9341 | 0.9375 |
| The same in `qint4`, with `freeze_batch_norm` on the server's `layer1` | 0.9345 | 0.9332 |
| Frozen at `conv1`, 20 channels | 0.9314 | 0.9292 |
| The same with `freeze_batch_norm` on the server's `bn1` and `layer1` | 0.9351 | 0.9338 |
| Frozen at `layer1`, 80 centred channels of equal variance (28e8319e) | 0.9331 | 0.9372 |
| The same at `maxpool` | 0.9348 | 0.9389 |
| **Frozen at `layer1`, 80 channels, twice the rate** | 0.9438 | 0.9447 |

## Wrong guesses

- **The bottleneck loses information.** More channels, more bits and an earlier cut all stayed near 0.935. The cut after `conv1` is linear and nearly lossless, and was the worst.
- **The trainable model gains from its fixed batch statistics.** Fixing them in the same layers on the server only repaired the cut after `conv1`.
- **The decoder cannot amplify the weak components.** Whitening them changed nothing.

What remains is that the trainable early layers speed up a run that is too short to converge. A higher rate does that too.

## Decision

`frozen.toml` has the model and the bytes of `cluster.toml`, and twice its learning rate.

Seeds that had chosen nothing:

| | 301 | 302 | 303 | 304 | 305 |
| --- | --- | --- | --- | --- | --- |
| Trainable, as in `cluster.toml` | 0.9427 | 0.9383 | 0.9395 | 0.9445 | 0.9399 |
| Frozen, at twice the rate | 0.9461 | 0.9458 | 0.9470 | 0.9449 | 0.9445 |
| Trainable, at twice the rate | 0.9503 | 0.9453 |  |  |  |

The frozen file is 0.47 ± 0.13 points above `cluster.toml`. The gain comes from the rate, which the trainable model can have too: at the higher rate,
the trainable model differs from the frozen one by +0.18 points, on two seeds. No change of the frozen layers themselves closed the gap.
The study uses batches of 32 for 2,000 steps, so the best rate for a whole epoch is unknown, and `cluster.toml` keeps its own.
