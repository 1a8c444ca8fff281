# A host deleted the user's own `task` directory

Case: `state_directory_task_is_deleted`. Found by an independent test of Task delivery.

**Cause.** Replicas and clients called `rmtree` on `task`, and clients on `package`, in their state directory at every run.

**Fix.** A package is extracted to `delivered-task`, which is deleted only if a marker beside it shows that gpsl has created it. In `package`, a client deletes only
the files whose names it chose, and never overwrites a foreign `settings.json`. `extract_archive` deletes nothing any more.
The other recursive deletions are of a staging directory from `mkdtemp`, and of a simulation's own directories, which its manifest proves.

**Rejected.** A marker in `task`: the copy that 0.5.0 has extracted has none, so every upgraded host would be refused. A marker inside the directory
can be deleted before the files, and a crash would then leave a directory that looks foreign.

**Cost.** The `task` directory that 0.5.0 extracted stays until someone deletes it.

**Tests.** `test_files_of_the_user_are_neither_deleted_nor_overwritten` in tests/client/test_package_store.py, and
`test_installation_keeps_a_directory_that_gpsl_has_not_created` in tests/deployment/test_packages.py.
