# A corrected label bypassed the Task's mapping

Case `corrected_label_bypasses_task_mapping`, found by an independent test of the fix that [follows the labels file](changed-labels-file-is-ignored.md).

**Symptom.** A Task maps -1 to 0, yet about 85 targets of -1 reached its loss. No release had this bug.

**Cause.** Raw labels were copied into a dataset that looked unmodified. A mapping or a filter without effect on the first table is invisible.

**Fix.** A dataset's labels never change. The client records the labels files that `load_dataset` opens, also inside a wrapper, and repeats that call after a correction. It takes the result only if that has all samples of the epoch.

**Cost.** Not measured. One `load_dataset` call for each open epoch and correction. A Task that caches its dataset, or whose split by label omits a sample after the correction, keeps its labels as in 0.5.0.

**Test.** `test_correction_passes_through_the_task_and_loses_no_sample` in tests/client/test_waiting_samples.py.

**Later.** The repeated load now [reads the present file](repeated-load-guesses-alignment.md), and a rejected one still supplies its labels.

**A filter by label** (`filter_by_label_delays_corrections`). The result is now also taken if it adds no sample, and omits only samples whose labels were corrected. Those are dropped on record.
A redrawn split adds samples, so it is still rejected. On real processes, 0 of 260 later targets were obsolete. Test: tests/client/test_repeated_load.py.
