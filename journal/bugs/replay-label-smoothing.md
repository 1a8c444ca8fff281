# A replayed loss rounded differently from the eager one

Case `replay_label_smoothing`, found by an independent test of the Tasks. Failovers changed the weights by 1e-7. Under the recording's dispatch mode, PyTorch replaces
`masked_select` by a masked tensor, whose sum has another order. One batch on which both agreed accepted the replay.

More batches would only make that rarer. A step that sums a whole masked tensor now runs eagerly, which costs label smoothing and masked losses their replay.
Test: `test_sum_that_the_recording_would_reorder_is_not_replayed`.
