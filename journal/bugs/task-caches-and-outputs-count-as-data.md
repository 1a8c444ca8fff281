# A Task's caches and outputs counted as its data

Cases: `cache_hides_source_file`, `own_history_file_fails_evaluation`. Found by an independent test of ordinary Tasks. Both came with the proof of data files.

**Symptoms.** A restarted client that found its cache did not read the cache's source, and was refused with "is missing". A history that `compute_metrics` writes and the constructor reads failed the second evaluation.

**Causes.** The hosts compared the sets of opened files. Writes counted only at the import, in the constructor and in the builders.

**Fix.** Hosts say whether they have written a file, or only read one. A host that has only read what the other has written need not have read the other's sources. A file that the Task's code writes at any later time gets a permanent marker.

**Rejected.** Storing the sources in the cache's marker: a cache from 0.5.0 or from a script has none.

**Cost.** A stale cache is still not compared. One walk of the stack for each file that a Task's process opens for writing. Not measured.

**Tests.** The last three in tests/model/test_task_data.py.

**Follow-up.** A cache in a hidden or outside directory is invisible to that rule (`hidden_cache_directory_refuses_client`). So a client also hashes an announced file that it has not read. A client without such a cache is still refused by a restarted leader that has one.
