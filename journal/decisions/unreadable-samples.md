# What an unreadable sample costs a run

[Substitution](substitution.md) has since replaced the void windows chosen here. The head draw is unchanged.

## Problem

An archive of 30 million X-rays has corrupt files; at 0.01%, that is 3,000. Dropping one shifts every later step, so
the first version proposed the drop at once and discarded the whole attempt: up to 16 windows of 900 clients, for each
file. Each drop also stayed in the replicated state until the epoch ended, and `get_remaining_counts` looped over all.

`benchmarks/unreadable_task.py` makes a fraction of the reference workload unreadable:

```sh
gpsl simulate workloads/reference.toml --output-dir DIR --set training.max_steps=12288 \
    --set training.task=benchmarks.unreadable_task:UnreadableTask --set task.unreadable_fraction=0.0001
```

## Options

| Option | Verdict |
| --- | --- |
| The client substitutes its next sample | Not built: the slot stays with that client, so the batch is no uniform draw of the readable pool. |
| Clients read ahead and report early | Not built: it decodes every image twice, and needs a new message. |
| Reopen only the later windows, within the attempt | Not built: the attempt is the unit of obsolescence for gateways, clients, the trainer and the audit. |
| Void that window and the later ones, commit the earlier ones, and collect reports meanwhile | **Chosen.** No message or format changes. |

Void windows keep opening as the earlier ones commit. Their activations are wasted, but they find the unreadable samples
of the next `pipeline_depth` windows. So each forward pass runs about twice, whatever the number of corrupt files.

## Measurements

12,288 steps on Zen 3, alternating. Old and new wrote the same weights.

| Unreadable | Commit | Seconds | CPU seconds |
| --- | --- | --- | --- |
| 0.01% (312) | c82dd08 | 230, 233, 249 | 4,760 to 5,100 |
| | 8d4c540 | 92, 92, 92 | 380 to 420 |
| 0.001% (31) | c82dd08 | 86, 86, 90 | 660 to 740 |
| | 4f339cc, which waited for stalled clients | **92, 92, 94** | 350 to 380 |

8d4c540 also has a faster trainer, which matters little here: this stretch of seed 1 is mostly long stalls. On ten
loaded Zen 5 cores, 4f339cc took 83 s with no unreadable sample, 89 s with 0.01% and 128 s with 1%, while c82dd08 had
done a quarter of the steps after 280 s with 0.01%. A whole epoch with 0.01% took 700 s there, with 44 restarts. That is
twice a clean epoch, so `gpsl client --check` still pays.

**Wrong guess: that collecting more reports is always better.** 4f339cc restarted only when every client had answered
the first void window, and was 7% slower than the old code with few corrupt files. It waited out a stall, and the new
attempt then met the next one. The restart now goes ahead without the slowest 5%. In one concurrent pair of runs of
24,576 steps each, that took 145 s against 174 s at 0.001%, and 158 s against 156 s at 0.01%. The 0.001% case was not
repeated against c82dd08.

## The head draw depended on timing

A comparison of disturbed and undisturbed simulations with a fixed set of unreadable samples found a violation of P6,
in 3 of 300 seeds at c82dd08 (tiny pools, 10 to 33% unreadable). The head of the next epoch was drawn from each client's
count minus the unreadable samples that it had met in voided openings. That set depends on who answered first and on
restarts, and other counts give another epoch.

The first fix drew the head from the count minus the tail, and replaced only a client's slots beyond its readable count.
None of 3,000 seeds differed. It still had two defects:

- The leader inferred the tail's size from the excluded samples. If a tail sample had left the next epoch's list, a found
  unreadable sample counted as tail, and timing mattered again (1 of 3,000 tiny boundaries; reproduced with real processes).
- An unreadable head sample was replaced by the same client's next one. That was accepted as a small price, and it is the
  very bias that the table above rejects.

A client now reports the ranks of its unreadable head candidates, and the draw skips those slots, as in the rest of an
epoch. Mean slots of client 0 in a head of 7, with sample counts 20, 20 and 5, over 3,000 seeds:

| Unreadable at client 0 | Uniform | c82dd08 | First fix | Ranks |
| --- | --- | --- | --- | --- |
| 2 | 3.00 | 3.11 | 3.17 | 2.98 |
| 10 | 2.06 | 2.81 | 3.17 | 2.05 |
| 18 | 0.54 | 1.31 | 1.91 | 0.55 |

The audit then still rejected an unbiased run with 85 of one client's 100 samples unreadable, over 200 epochs. It left out
the unreadable slots after an epoch's last sample, and compared heads with a pool that the ledger does not hold. It now
includes those slots, and does not test the heads once a run has met an unreadable head sample.

## Known limits

- A client that hangs, and has samples only in the later void windows, gets its progress timer in the next attempt.
- A stopped run may have dropped unreadable samples beyond its last step, so that count depends on timing.
- These drops were outside the drop guard until [it covered every loss](drop-guard.md). A half-written CSV at a restart
  cost one clinic 237 of 650 samples, on record.
