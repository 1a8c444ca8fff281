# No moment needs every client

## Problem

Stored rows alone do not let a run outlast its clinics' nights. Five things still needed a client at a particular moment:

| Moment | Why |
| --- | --- |
| The first inventory round | Its answers were in the leader's memory, so a failover, a pause or a departure asked everyone again |
| Each epoch boundary | The request named the client's tail, which is known only after the last full step |
| An unreadable sample | Its substitute came from any later sample, which may not be uploaded |
| An unreadable sample in the boundary step | It voided the opening, and all clients were asked again. At 0.01% and B = 256, that is 2.5% of the boundaries. |
| Validation | Rows were requested for each evaluation, and the final one gave up on an offline client after 45 s |

With three shifts of 8 hours, each of these costs up to 16 hours.

## The boundary step

| Option | Result |
| --- | --- |
| The leader computes the tail's indices from the seed | It sorts the permutation of up to 255 clients, the largest first, on the event loop. It cannot follow a sample into a changed list. |
| The head is the first ranks of the next permutation outside the tail | Its rows are contiguous, and each epoch alone is uniform. But a skipped tail sample follows the head directly, so consecutive epochs are more dependent. It would be a second head rule in the sampler, the rehearsal and the audit. |
| **The client lists candidates** | The rule stays. It costs about 10 scattered rows for each client and epoch. |

A client's tail is always the end of its permutation, and its head is the start of a second keyed order, without the tail. The inventory
has the new indices of the last K ranks, and the first K head candidates. For a mean quota m, K = m + 6 sqrt(m) + 6: 10 for the average one of
900 clients, and 21 for one with 400,000 of 30 million samples. From these lists the leader derives exactly the answer that the client would
give at the boundary. If the tail exceeds the list, as after large departures, it asks again with a longer one. So K affects only time.

**The sequence is uniform.** The slots, the head draw and the permutations are the same functions of the seed as before, and none has the
time of an inventory as an argument. Removing a fixed set of samples from a uniform sequence leaves a uniform sequence of the others, so
skipping unreadable samples keeps that. **A step's samples are distinct:** within an epoch no position repeats, and the head excludes the
tail. `test_recorded_round.py` compares the batches with `iterate_batches`, and tests all 24 orders of 4 readable samples among 6, in two
epochs with a head and a tail, over 1,200 seeds.

## Skips

The first idea was a `DropSamples` entry that says "skip" if a window without a backward phase found the sample. That depends on timing:
while the client layers finish, an earlier window can find the same sample as its substitute. Instead, the window that contains the slot decides,
and its commit says so for the replay. The second idea was to leave such windows out of `planned_steps`. A substitute's slot would then be a hole
before the earlier window's commit, and skipped after it. So these windows skip every void slot.

The deterministic simulation found two errors in that, within 40 seeds. Uncommitted substitutes still made holes. And a skip moved a
sample into another window, which dropped it a second time.

A return keeps no such window, because a later skip would shift the kept rows. It costs one restore of the trainer's state.

## How far ahead

With one epoch of lookahead and three shifts, an epoch opens only after the two other shifts have reported: 2 shifts an epoch, however fast
the trainer is. Without uploads before the first epoch, the first step waits for 4 shifts instead of 2. With both, a run that fits the store
ends in the third shift. The limit of 4 epochs bounds how late a new sample enters, and the size of the replicated state.

`InitializeRun` depends on every client's count, so it cannot come earlier without making the result depend on who reported first. A
`PublishWeights` entry carries only the client-side weights. Streams are keyed by their weights, so a wrong guess costs an upload, never a wrong row.

An epoch opens, and an attempt starts, only when every proposal has committed. In the first run with 900 clients, their inventories kept
the log busy, and delayed the first step by 14 s. Such entries now wait while the leader does.

An early inventory does not raise the client's holdings. Otherwise a list that grows for epoch 3 would make epoch 2 report a loss.

## Validation

A client's validation replies are stored as opaque blocks of a stream, so encryption and deletion are those of the training rows. They
cannot be taken at the start: a client finds a validation image's copy among its training images only by decoding those.

A report of an unreadable sample waits for an evaluation that may end the run. Its retry first deleted the marked rows and asked the client again.
A host that has just been switched off still has a session for 40 s, so that lost rows until its next shift. The marks now stand.
