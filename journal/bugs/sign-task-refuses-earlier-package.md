# `sign-task` refused a package that 0.5.0 had packed

Found by a review of [the search for keys](package-delivers-archived-private-keys.md), and reproduced with a `.7z` file in a run that 0.5.0 had started. After a reissue, that run could not continue.

**Cause.** `sign-task` packs the directory to compare it with the run's package, and applied the new refusals.

**Fix.** It skips the search. Its archive is never sent, and only an identical one gets a signature.

The same review found that a directory without a packed file was omitted silently. Packing now prints a note, since the archive's format has no directories.

**Cost.** None.

**Tests.** `test_sign_task_repacks_a_directory_that_only_a_new_run_may_not_deliver` and `test_directories_without_a_packed_file_are_listed` in tests/deployment/test_packages.py.

**Later.** An independent test followed the manual and passed `--example-data` for a run of 0.5.0, whose package includes that directory. The command works without the option, and the manual now says so.
