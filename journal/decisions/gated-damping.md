# Less damping where gradients agree: rejected

**Problem.** The automatic schedule loses about a point of R² on short regressions with unscaled targets. The
[integrated update](integrated-update.md) damps every stiff direction, also one that only drifts towards a distant minimum.

**Attempt.** Multiply each eigenvalue of the curvature by a gate, computed from the gradients of the last 2 or 4 rounds in the same basis.
`sign` is 0 where they all have one sign. `variance` is the share of their mean square that is variance.
`experiments/gated_damping/` has the code and every run's result, measured with the update of 0.4.0.

Points against exact training, at 7,000 steps under the automatic schedule, as the mean ± standard error of three seeds:

| Update | Seeds | Squared error | Absolute error | Spirals |
| --- | --- | --- | --- | --- |
| Integrated | 1 to 3 | -1.07 ± 0.08 | -1.33 ± 0.14 | -4.5 ± 3.5 |
| `variance:4` | 1 to 3 | -0.98 ± 0.07 | -1.20 ± 0.12 | -1.1 ± 2.3 |
| `sign:4` | 1 to 3 | -0.72 ± 0.04 | -0.97 ± 0.12 | -2.2 ± 3.3 |
| `sign:2` | 1 to 3 | +0.05 ± 0.15 | -0.58 ± 0.07 | -2.0 ± 1.0 |
| Integrated | 9001 to 9003 | -0.95 ± 0.06 | -0.88 ± 0.09 | +4.9 ± 7.8 |
| `sign:2` | 9001 to 9003 | +0.14 ± 0.13 | -0.43 ± 0.17 | +5.1 ± 9.2 |

Seeds 1 to 3 chose `sign:2`, and the other seeds confirm its gain on both regressions. The spirals are too noisy to show anything.

**Loss elsewhere.** Random Tasks 9100 to 9139 tuned nothing. At 8 × 2, with 12,000 steps and one seed each, `sign:2` is 1.9 ± 0.8 points below
the integrated update. 14 Tasks lose more than 0.5 points, five of them 6.6 to 20.4. One gains more than 0.5, by 1.2.
A likely cause, not measured: two rounds are half the period of a delayed overshoot, so the gate opens during one. Four rounds lose most of the gain.

**Decision.** The update stays as it is, and stale schedules stay opt-in. The rest of the accuracy suite was not run, because this part already rejects the gate.

**Wrong guess.** The first comparison used the automatic schedule for the random Tasks and the documentation's example. It gave equal accuracies for all updates on that
example and on two of four random Tasks, so it was replaced by explicit windows.
