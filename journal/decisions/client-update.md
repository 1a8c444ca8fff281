# The client-side update of a long, delayed window

This describes release 0.2.0. [The integrated update](integrated-update.md) has replaced it.

## The problem

Under the reference's stalls, one round of feedback through all clients takes 7 to 10 s. An epoch of 180 s therefore has about 14
rounds in which the client layers must learn everything. Release 263f9ca reached 310 s only with a client-side optimizer written
for the synthetic task, and SGD took 100 minutes.

The first answer was the polar factor of each gradient (Muon). It is [described below](#the-first-answer-the-polar-factor), and was the
product's at ddcf53f. The product now takes a natural-gradient step.

## Why the polar factor was not enough

It passed on the reference, so the test was too easy. `benchmarks/accuracy/random_tasks.py` draws the data, both halves, the optimizer
and the run length from an index. With 16 rounds whose staleness grows geometrically, it lost over 0.5 points on 28 of 41 small Tasks. The
logs showed two causes:

- Its steps have the same length in every direction of weight space. An input direction with 1/30 of the scale needs 30 times the weights.
- Its steps do not shrink with the gradient. The loss stood at 0.7 for eight rounds while the weights grew fifteenfold.

## The Fisher information is in the gradients already

K-FAC needs each layer's input covariance, which only the clients see, and a second masked message would double their traffic. But two
consecutive windows have disjoint samples, so their difference is a sample of the gradient's noise, and its covariance is the Fisher
information. A 32 x 129 difference gives 32 samples for the column factor and 129 for the row factor.

The difference also holds the effect of the last update. That looked like a defect, and turned out to be the stabilizer: an overshoot
inflates the estimate along its own direction. Hence gains of 4 and 8 give the same accuracy.

Points against exact training, from a prototype, one seed each. Differences below 0.5 are noise.

| Update, 16 to 18 rounds | Ill-conditioned | Noise-free MLP | Adam at 0.01 | Task 23 | Task 12 | Reference: pooled, smallest clients |
| --- | --- | --- | --- | --- | --- | --- |
| Polar factor | −18.2 | −4.8 | −5.8 | −28.2 | −1.3 | +0.07, +0.52 |
| With whitened inputs | −1.2 | −5.9 | −4.5 | +0.2 | −20.9 | +0.16, +0.91 |
| The same, with a Newton step's length | −1.3 | −2.4 | −0.2 | −1.2 | −0.2 | +0.02, +0.16 |
| Natural gradient | +0.9 | −1.0 | −0.5 | 0.0 | −0.1 | +0.07, +0.28 |
| **Also: 30% of the updates in flight count as applied** | −1.0 | −0.8 | 0.0 | +0.2 | −0.1 | +0.07, +0.24 |

The first two rows move biases 3 times as far. That gain, which only the synthetic task had needed, is worth
0.05 points with the natural gradient, and is gone. The earlier verdict that "a real preconditioner does not win" was about Shampoo and SOAP,
which whiten the gradient but do not give it a Newton step's length.

With more rounds it matches exact training on most Tasks, and often beats it. On the 30 hardest:

| Rounds | Median | Worse than −0.5 |
| --- | --- | --- |
| 18 | −1.6 | 25 of 29 |
| 64 | −0.1 | 9 of 30 |
| 256 | 0.0 | 7 of 30 |

Other findings:

- **Weight decay.** Applied for all W steps beside a bounded step, it erased the layer (−46 points at a rate of 0.01). It is now a penalty
  in the gradient and in the curvature, scaled for AdamW by the gradient's deviation, which gives the same equilibrium.
- **Depth.** At 256 rounds, a depth of 2 lost over 0.5 on 4 of 13 hard Tasks and a depth of 8 on 8. A depth of 1 was no better than 2.
- **No gain:** 1,024 rounds instead of 256; 20 times the damping; a limit of 2√W optimizer steps; a fifth of the movement limit.
- **Less compensation** of the delay gains 0.25 on the smallest clients, but doubles the reference's residual, which hides it among the Tasks that fail.
- **A constant staleness is poor:** 523 x 8 for 42% of the run loses 1.2 on the smallest clients. The early rounds need few steps, and
  the server half needs the steps after them.
- Not solved: one Task (index 125: a four-channel convolution on noise-free linear labels) loses about 2 points with every variant. No update makes
  staleness safe, so the [schedule](automatic-schedule.md) must still detect such a model.

## The first answer: the polar factor

Accuracies are in points against centralized training on the same seed, as "pooled, smallest clients" for the synthetic task.
Unless a table says otherwise, they are means of 2 seeds from a single-process prototype, with standard errors of 0.1 to 0.3.
[experiments/client_update](../../experiments/client_update) has the rivals and every run. The CNN is 18,400 steps on augmented
Fashion-MNIST. A step size is the optimizer's rate × gain × √W.

### The direction

Each rule treats a layer's weight and bias as one matrix, has no momentum, and anneals to 0.

| Rule, at depth 8 | Synthetic, 20 rounds, gain 1 / 4 | CNN, 37 rounds, gain 1 / 3 |
| --- | --- | --- |
| Elementwise, as Adam | Not run | −1.34 / −1.71 |
| Shampoo, scaled to unit size | −0.23, −0.51 / −0.26, −0.37 | −0.49 / −0.37 |
| SOAP | −0.20, −0.67 / −0.11, −0.38 | −0.30 / −0.26 |
| **Polar factor (Muon)** | −0.08, −0.39 / −0.09, −0.25 | −0.44 / −0.18 |

The guess was that a real preconditioner would win, since these gradients have little noise. It does not: with 150 to 300
updates in a run, the statistics are stale before they are good. The polar factor is as accurate and has no state.

Depth 1 removes the delay, so it should have allowed momentum and larger steps. It lost 0.7 to 1.0 pooled and 2.5 to 2.8 on the
smallest clients (SOAP), and twice that with a momentum of 0.5. Depths of 4 and 8 are equal, and 16 is no better.

### What each choice gains

Synthetic task, a staleness of 4,096, half of the run (16 rounds), depth 4, gain 3. Each row changes one thing.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| The bias as a column of the weight matrix | −0.37, −1.15 | −0.22, −0.74 | Yes |
| A unit-size direction, not the size of Adam's | −0.22, −0.74 | −0.17, −0.50 | Yes |
| **Biases move 3 times as far** (3 seeds) | −0.10, −0.32 | +0.13, +0.52 | Yes |
| Movement in flight at most the weights' magnitude | −0.22, −0.74 | −0.16, −0.53 | Yes |
| Extrapolating the gradient by 0.7 of its last change (3 seeds) | −0.10, −0.32 | −0.13, −0.28 | No |
| Removing the second-order growth of the norm (3 seeds) | −0.10, −0.32 | −0.14, −0.54 | No |
| Limiting the norm to twice its initial value (3 seeds) | −0.10, −0.32 | −1.99, −5.89 | No |
| Averaging the last 4 rounds' weights, with a shorter annealing | −0.22, −0.74 | −0.28, −0.92 (1 seed) | No |
| Orthogonalizing only above the median singular value | −0.22, −0.74 | −0.34, −0.86 | No |

The bias gain is the largest effect, and it is the same mechanism that the deleted task-specific optimizer used: the weights grow
twentyfold, and biases that lag leave ReLUs inactive. It now applies to every model, but **only the synthetic task was seen to
gain from it**. The CNN gave −0.27 ± 0.12 with it and −0.03 ± 0.07 without (Adam), and −0.74 ± 0.25 against −0.84 ± 0.13 (SGD;
4 seeds, 24 rounds).

### SGD

SGD's rate has other units than Adam's. Its step for a gradient of pure noise is rate / (1 − momentum) × σ, so σ converts one
into the other. The first estimate of σ, the median element's moving average, includes the overshoot. A larger step then raised
the estimate, and the CNN diverged within 800 steps. The median singular value ignores the few directions that overshoot. With it
and the limit on the movement in flight, no later run diverged. SGD takes a quarter of the gain: on the synthetic task, 0.5 gave
−0.21, −0.51 and 1.5 gave −0.25, −0.84 (3 seeds, no bias gain).

The optimizer is recognized by its type. The earlier probe by two trial steps mistook SGD with weight decay for Adam, and an
optimizer that adapts its own rate passes any such probe.

### Where it does not work

A sequence model whose embedding and GRU do the learning loses with every rule, even at a staleness of 4: 0.5 to 0.8 points with
the elementwise rule, and 1.8 to 2.7 with the polar factor. At 64 it loses 8 to 13. No update rule makes staleness safe, so the
[schedule](automatic-schedule.md) must detect such a model.

### The fewest rounds

Synthetic task, the product's code, 4 seeds. Times are modelled with a 0.5 ms step.

| Schedule, gain | Training fraction | Accuracy | Time |
| --- | --- | --- | --- |
| 512 × 8, 4 | 0.30 | −0.54, −0.89 | 139 s |
| 512 × 8, 4 | 0.35 | −0.22, −0.22 | 147 s |
| 512 × 8, 4 | 0.42 | −0.03, +0.15 | 161 s |
| 512 × 8, 8 | 0.42 | −0.12, +0.01 | 161 s |
| 768 × 8, 6 | 0.55 | −0.37, −0.55 | 146 s |
| 320 × 8, 6 | 0.25 | −0.15, +0.03 | 158 s |
