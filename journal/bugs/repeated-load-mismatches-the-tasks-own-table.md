# A load for corrected labels shifted the Task's own targets, or failed

Cases: `added_row_shifts_task_targets`, `removed_row_fails_repeated_load`. Found by an independent test of the repeated load for corrected labels, which had caused both.

**Cause.** The repeated load gives `ImageDataset` the epoch's rows. A Task that reads another column itself then had other rows, and paired each image with its neighbour's target. One that reads every sample failed at a removed row, at each retry.

**Fix.** If a load opens a table itself, and the file has other rows now, the epoch keeps its labels, as in 0.5.0. A repeated load that fails beside removed rows reads the present file.

**Cost.** Such corrections wait for the next epoch. A table that only native code opens, as with polars, is not noticed.

**Tests.** tests/client/test_repeated_load.py.

**A third form.** After a rejected load, the Task kept the validation side of the rejected split (`rejected_reload_replaces_validation_set`). The client now repeats the load with the accepted labels, and the epoch takes no further corrections.

**Failed attempts.** A further independent test broke both fixes. A wrapper that pairs images with `sorted(glob(...))` opens no table (`added_row_shifts_masks`). And the repetition after a rejected load, or with the present file, installed another split, which dropped healthy samples (`corrected_label_drops_samples_of_stratified_split`, `removed_row_redraws_random_split`). So the mechanism is now narrower. A load that reads a table or a sample gets no corrections, and a Task's own dataset class gets them only for an unchanged set of rows. Those epochs keep their labels, as in 0.5.0. `removed_row_redraws_random_split` now drops only the removed row, but still validates too few samples, and is a known issue.

**Threads and native code.** A review found that only the loading thread's reads counted. Now those of any thread do, and so does the import of polars, DuckDB, datatable or a reader of PyArrow, whose reads raise no audit event.
It missed any other extension, and a child process.

**Replaced.** All of these guesses, and the former rows that needed them, [are gone](repeated-load-guesses-alignment.md).
