# Thousands of unreadable samples blocked every leader

Case: `unreadable_samples_block_coordinator`. Found by an independent test of large windows.

**Cause.** For each of 16,000 unreadable samples, the leader decoded and searched the client's 524,288 positions. It lost the leadership before it had proposed the drops.

**Fix.** A window sorts a client's positions once, with and without a row store.

**Cost.** 8 bytes a position, for the clients with an unreadable sample.

**Test.** tests/replica/coordinator/test_position_search.py.
