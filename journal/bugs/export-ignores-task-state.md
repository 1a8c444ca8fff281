# An export read an untrained Task, and a converted export passed for the halves' weights

Cases: `export_uses_untrained_task_state`, `evaluate_converts_export_twice`. Found by an independent test of the operator's tools.

**Symptom.** A bias was exported with label counts of 1 and 1 instead of 586 and 56. An evaluation of a run's own export had an accuracy of 0.63 instead of 0.96.

**Cause.** `export_state_dict` ran on a new instance. A file was accepted by its keys, even if that method had changed its values.

**Fix.** A Task that overrides the method is built and restored first. If it changes a value, the file's metadata names it, and a Task with that method refuses the file.

**Rejected.** Refusing such a file for every Task: it may be the right start for a model without the conversion.

**Failed attempt.** Comparing by key refused an export that only renumbers two `Sequential` halves, and missed a conversion under new keys. An independent test found both.

**Cost.** The builders of such a Task now run on the operator's host for an export. Files of 0.5.0 have no mark.

**Tests.** tests/model/test_export.py.
