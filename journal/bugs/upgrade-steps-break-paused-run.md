# Two upgrade steps did not suit a paused run

Cases `changelog_patient_step_drops_samples_of_paused_run` and `upgrade_strands_delivered_run_with_local_module`. Found by an independent test of the upgrade, which followed the changelog literally.

**Symptoms.** After a `patient_id` column was added during the upgrade's pause, intact samples counted as unreadable, and the run held until `accept-loss`.
A paused, delivered run that imported a module from each host's start directory could not resume.

**Causes.** Other patient ids redraw a split, as in 0.5.0, but the changelog asked for that edit during the pause. Its remedy for the import was a new package, which a run in progress cannot get.

**Fix.** Only the changelog has changed. Patient ids are edited between runs, and a run in progress finds the module on `PYTHONPATH`. The manual of 0.5.0 already named the package's copy as a delivered Task's working directory.
Searching the start directory again would bring back [another bug](local-module-replaces-package-file.md).

**Cost.** None. The first case still shows the hold if the column is added in a pause; the README lists that.

**Test.** The second case with `--pythonpath`, on real processes. The first is an `xfail` in tests/known_issues/test_patient_changes.py.
