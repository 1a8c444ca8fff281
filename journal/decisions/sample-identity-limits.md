# Three changes of the data that no client can detect exactly

A client sees a Task only through its datasets' lengths, ids and items. The storage behind them may be a file or a database. If a wrong
and a correct Task return the same values, any check accepts both or refuses both. tests/client/test_identity_limits.py keeps these cases.

## A split without ids shifts beside a new normalization

Both Tasks first train on x0, x2, ... and validate on x1, x3, ... Later both train on x1 + 1, x3 + 1, ... and validate on x0 + 1, x2 + 1, ...
The wrong one inserted a row and now adds 1. The correct one replaced its files with new measurements that have those values.
Among equal rows it is simpler: exchanging two of them between the datasets changes no item at all.

**Attempt.** Matching inputs up to offset and scale found 17 of 17 moved rows after one global normalization, but 0 of 17 after one for each
column. It also matched 17 of 17 rows of a correct Task, whose new decay curves have twice the dose.

## An overlap from the start, under a strong augmentation

Both datasets have the ids 80 to 99. Validation returns v(i), and training returns v(i) + n(i, random state). In the wrong Task, n is the
augmentation. In the correct one, the ids are row numbers of two tables, and row i stores another sample t(i), whose augmentation adds
n + v(i) - t(i). For an augmentation that crops or masks, it suffices that t(i) and v(i) agree on the visible part.

**Attempt.** Loading all rows from one random state, and subtracting their mean, cancels additive noise and finds that overlap. It missed a
shift by 9 values. It also refused a correct Task that passes today: two sites, with the day as the id and common daily weather.

**Exact cases.** Equal ids in one directory are refused without reading a sample. [Equal rows below a wrapper](../bugs/subset-overlap-hides-in-wrapper.md) prove nothing.

## An in-place shuffle

*Every input changes too.* Row i is (x(i), y(i)) before the call and (x(p(i)) + 0.5, y(p(i))) after it. The wrong Task permuted its rows by p.
The correct one keeps each patient's row, and now returns that patient's next image and label, which have those values.

*Few rows move.* The wrong Task exchanges rows i and j. The correct one always had those inputs, and corrects two exchanged labels. They differ
only in the inputs of rows i and j before the call. So an exact check reads every row before every call: 10 core-hours for 400,000 images.
Even 1,024 probes [timed clients out](../bugs/order-probes-time-out-large-client.md).

**Attempt, kept.** At an epoch's end the rows that are still needed are known, so they are probed too. A swap that lists or arrays show is now
undone there. Without ids, it can still escape during an evaluation, or if the probes' timeout ends first.
[With ids](../bugs/swap-escapes-order-probes.md), every permutation that the dataset's lists or arrays show is seen.

*A `Subset` exchanges a sample with the rest of its base, whose containers are opaque.* Its ids then change as a set. So do those of a correct
Task whose `set_epoch` selects other samples, so the probes decide.
