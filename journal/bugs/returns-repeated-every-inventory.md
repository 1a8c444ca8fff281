# Each return while an epoch opened made every client load its dataset again

Case `returns_repeat_every_inventory`, found by an independent test of membership changes.

**Symptom.** Eight returns within 5 s cost a healthy client nine loads of 10 s, and nothing committed meanwhile. With 300 simulated clients, of which 100 returned, 139 healthy ones timed out.

**Cause.** Every change of rows discarded the inventory round with its answers. The next round asked all clients under a new id, and a client loaded the epoch once for each id, also for ids that were obsolete.

**Fix.** Requests and answers outlast their round (`InventoryRequests`). A client is asked again only if its request differs, it has restarted, the entry concerns it, the run has paused, or the answers could not open the epoch.
A client skips a waiting request once it has a later one for the same epoch.

**Rejected.** Postponing returns until the round ends would lose the samples of a clinic that is online only briefly. Keeping the id of a changed request would make clients of 0.5.0 answer from a search for the former tail.

**Test.** tests/simulations/cluster/test_kept_inventories.py, and `test_only_the_last_waiting_inventory_request_of_each_epoch_is_answered` in tests/client/test_protocol.py.

**Cost.** The leader holds one request and one answer for each client through the epoch. Not measured. A return that makes another step possible still changes every request.
