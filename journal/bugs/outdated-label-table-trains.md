# A clinic trained with an outdated label table

Case: `outdated_label_table_trains`. Found by an independent test of Task delivery. The clinic's accuracy was 0.1, and the audit passed.

**Cause.** The proof of a Task hashed only modules, and not the files that they read.

**Fix.** An audit hook records each file that the Task opens in its own directories at import, in its constructor or in a builder. The leader announces the digests, and a client
with a changed, missing or extra file refuses by name, and restarts once the file changes. The digests are also part of the `Build`, so a replica with another file does not train.

**Rejected.** Adding them to the code's digest: every paused run with such a file would have refused the clients of 0.5.0 and its own replicas. Hashing the whole directory:
it often holds logs and a clinic's own files. Comparing files that the Task writes: a cache exists on one host and not yet on another.

**Failed attempt.** The first version took gpsl's own reads of the modules for data, so that a comment became a difference. It also made the trainer import PyTorch before its native kernel.

An independent test of the fix then found four more: `torch.save` writes a cache in native code, a library read the directory's `.egg-info`, a restore put the old
file's values back after `accept-build`, and an export did not compare the files. A cache was also exempt only in the process that had written it, so it now gets a marker.
Beside the cache, that marker was loaded by a Task that lists the directory, so it is in `__pycache__`.

**Cost.** A field in the announcement, in the `Build`, and in training state 6. The hook is a Python call for each audit event, such as `id()`. A clinic that lacks a file which the leader's client builder
reads, such as optional pretrained weights, is now refused. Clients of 0.5.0 prove no data, and files that only native code or a dataset opens are not covered.

**Tests.** tests/model/test_task_data.py.

**Failed attempts at comparing written files.** Comparing a cache by its content refused three valid Tasks: an index of absolute paths, a gzip file, whose header has a time, and a log.
Letting an output's marker expire with a change of the Task's code refused a Task that reads its own history: after any edit, a host without that file had `history is missing`.
