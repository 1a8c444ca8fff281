# A reused dataset got the next epoch's transform early

`set_epoch_makes_weights_timing_dependent`, found by an independent test of the clients. With `dataset.set_epoch(client.epoch)` on
a cached dataset, a pause changed the weights. So it did with a change that is never undone
(`one_way_transform_makes_weights_timing_dependent`).

**Cause.** Clients loaded the next epoch while the last windows were in flight.

**Fix.** The inventory starts after the last full step has committed. If two epochs share a dataset object, or a later call
changed the probed samples, the client also calls `load_dataset` again before it reads the other epoch. That covers the boundary
step, a restart, and the split check's load of epoch 0. Rejected: holding the tail in memory, because its random state depends on
the boundary window, and loading validation data only before an epoch, because an evaluation must see an outage end. A shared
transform whose change shows in no probe has [its own check](shared-transform-hides-epoch.md).

**Test.** tests/client/test_reused_dataset.py and tests/simulations/cluster/test_inventory_timing.py. **Cost.** Each epoch's end
waits for the slowest `load_dataset`, which used to overlap the last windows (not measured). A Task that reuses its dataset gets
about two more calls at each boundary.
