# Rounds that cost less

A round of the reference takes about 4 s, nearly all of it in two waits for the slowest of 900 clients. Before changing the pipeline,
each idea was put into the timing model (`experiments/round_latency/study.py`).

Mean seconds of 16 seeds. The *ramp* has a staleness of 1/24 of the steps so far (240 rounds), and the *short* schedule 400 plus a quarter
of them. All variants share their stall traces; the standard errors of the means are about 25 s and 8 s.

| Variant | Ramp | Short |
| --- | --- | --- |
| Today's pipeline, depth 4 | 844 | 164 |
| Depth 1, 2, 8, 16 at the same `window_steps` x `pipeline_depth` | 918, 862, 852, 886 | 188, 168, 163, 170 |
| No forward wait for the smallest 50%, 80%, 100% of the clients | 750, 659, 520 | 151, 130, 116 |
| Instead, 1.08, 1.29, 2 times the staleness for all | 799, 701, 517 | 156, 145, 119 |
| Each step starts when its own rows are in; the same at depth 1 | 843; 916 | 164; 187 |
| Three epochs; the same without a drain between them | 1,066; 1,058 | 315; 299 |

None was built.

- **Earlier forward requests** look like the large gain: 22% for the smallest 80%. But a request can only leave a round earlier on weights
  that are a round older, and those clients hold 29% of the samples (the smallest half: 8%). The same mean staleness, spread evenly, gains
  most of that. What remains is 6% on the ramp and 10% on the short schedule, as an upper bound. It would cost two weights versions in
  one masked sum, and put the extra staleness on the clients whose accuracy is the first to suffer.
- **Training before the last reply** was expected to hide the trainer's time. It hides none: a stalled client almost always has a row in
  the window's first few steps.
- **No drain** saves about one round for each epoch boundary, and nothing in a run of one epoch. The rule that nothing of the next epoch is
  drawn before this one has committed is worth more.
- **Depth** hardly matters, although a deep pipeline was expected to absorb stalls: commits are in order, so one stall holds all windows
  behind it. Beyond 8, more windows meet more stalls and cost more requests. Depth is for overlapping the links with the trainer.

So a run's time follows its number of rounds, and only the schedule can lower that.
