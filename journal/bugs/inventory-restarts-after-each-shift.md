# A client without ids began its inventory again after each restart

Case: `inventory_restarts_after_each_shift`. Found by an independent test of liveness. A run never started if the client's shifts were shorter than its pass over all samples.

**Cause.** The hashes were only in memory until the inventory was complete.

**Fix.** From the second attempt on, each chunk's hashes are appended to a file, which only the same request of the same run and code reads. It compares 24 random rows and the last one first. The file is deleted when the request succeeds or fails, so that corrected data is never judged by old hashes.

**Cost.** A row that changes in place during the second or a later interruption keeps its old hash for that inventory (see resumed-inventory-trusts-stale-hashes.md). `load_dataset`, the probes and a proof over batches are still repeated. The time was not measured.

**Test.** tests/client/test_interrupted_inventory.py.
