# The search of `gpsl tune`

Each rehearsal costs a whole training run, and accuracy is not monotone in the staleness: on the sequence Task, 13 x 8 lost
16 points and 26 x 8 lost 14. So the search does not bisect. It screens the candidates in the order of their modelled times on
one seed, and confirms on other seeds, because the fastest of many to pass one seed is often the luckiest.

The first grid had only the orthogonal update, at a depth of 8, with two gains and two training fractions. On
`benchmarks/accuracy/sequence.toml` with the reference's links and stalls, all 24 candidates failed, down to 1 x 2 (2.5 points),
and the result was exact training. Below 9 steps a window, both gains gave the same run. Windows without any delay did better:

| Schedule | Modelled time | Deficit in points |
| --- | --- | --- |
| 26 x 8, orthogonal, fraction 0.9 | 20 s | 13.7 |
| 32 x 1, the Task's optimizer | 44 s | 2.1 |
| 16 x 1 | 70 s | 1.0 |
| 1 x 8, orthogonal, fraction 0.9 | 114 s | 5.2 |
| 8 x 1 (passed, on 3 further seeds) | 126 s | -0.08 +- 0.16 |
| 1 x 1 | About 900 s | |

So the grid has both families, and one gain. On the reference, a gain of 4 at a staleness of 1/28 of the run passed with training
fractions of 0.35 and 0.42 and failed with 0.3, and a gain of 8 was worse.

The figures above are for the polar factor. With the natural gradient, those three candidates fail on the smallest clients (1.6, 1.4 and
1.1 points), and the search prints the automatic schedule, whose growing windows no explicit setting can express.

With the integrated update, the candidates are ramps like the automatic one, with 1/8 to 256 times its rounds. On the sequence Task, 150 x 4 lost
6.6 points and 75 x 4 lost 2.0. 37 x 4 passed (-0.23 +- 0.11 on 3 further seeds), at a modelled 31 s. The search took 12 rehearsals and 324 s
with two jobs. It had announced 290 s for the first 8.
