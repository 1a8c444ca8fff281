# A client timed out while it downloaded the Task package

Case `slow_download_times_out_client`, found by an independent test of Task delivery.

**Symptom.** With `--max-bandwidth 0.25` and a package of 3 MB, the client departed during its download, and the epoch lacked its samples.

**Cause.** The gateway saw progress only in a heartbeat interval in which it read another part of 256 KiB. On a slow link a part takes several intervals, and socket buffers can take the whole package at once.

**Fix.** The receiver reports it. With each heartbeat, a downloading client sends `PackageProgress` if 1 KiB has arrived since its last one. The download lasts until the client joins.

**Rejected.** Counting every heartbeat of a client with an open download would never time out one whose link loses all large packets.

**Test.** tests/replica/gateway/test_download_progress.py.

**Cost.** One added message, which older replicas ignore. A client of 0.5.0 does not send it, and can still time out.
