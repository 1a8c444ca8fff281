# The first row store was reverted

## Problem

The store (b3da6585) gave bit-identical weights for 900 clients in three shifts, but also changed runs that worked without it:

- Three slow tests whose client layers finish early or train again ended with an unverified audit: "records are missing or incomplete".
  They are `test_faults_at_every_change_of_the_schedule_leave_the_weights_identical`, `test_client_layers_that_had_finished_train_again` and
  `test_finished_client_layers_train_in_a_share_of_the_steps_that_a_client_adds`. In the first, the last client-side update changed no weight,
  so the store reused the rows of the earlier version, which the audit did not accept. `audit.patch` fixes that, except with `ema_decay`.
- A deleted file no longer withdrew its uploaded sample, and `gpsl audit --sample-id` missed uploaded samples.
- Without the rule that skips void slots, a frozen run trained 23 steps/s after a large client was dropped.
- Five slow tests failed because `read_run` reads a generator of entries twice. It needs `entries = list(entries)`.

## Options

| Option | Result |
| --- | --- |
| Merge the rechecks, and repair the audit | The rechecks conflicted with the other changes, and no combination had run the test suite. |
| Keep the store behind `max_prefetch_bytes` | Two paths for a frozen half, and the same wrong answers for those who set it. |
| Revert the store and what depends on it | Chosen, in e6def975. The client's uploads, their audit and the plan's model remain, but no replica requests rows. |

## Restoring it

1. Revert e6def975, and delete the refusal in `Operator.call_leader` with its notes in the plan and the manual. The source is then that of
   82fce6a8, with the skipped slots, stored validation rows and the copy to a follower.
2. Apply the patches in `experiments/row_store`, and delete them. `rechecks.patch` predates the copy to a follower.
3. Fix the audit with `ema_decay`, and run those three tests. The patch has not run them with the store.
