# A malformed frame of another replica ended the receiver

Case `malformed_copy_request_crashes_replica`, found by an independent test of the frames' schemas.

**Symptom.** A truncated inventory, or a read request with a key of 31 bytes, ended the receiving replica.

**Cause.** A nested payload was decoded outside the connection's error handling, and the schemas checked only types.
The same held for the size of a reply's blocks, its round trip, and the coordinators' probe messages.

**Fix.** The messages check their values when they are decoded. A bad request or reply closes its connection, and a bad nested payload is logged and ignored.

**Tests.** tests/replica/gateway/test_copy_frames.py, and `test_no_inventory_ends_a_replica`, which mutates real inventories.

**Cost.** One pass over each inventory's bounds, not measured.
