# A replaced image between two passes

Cases `replaced_image_stops_training` and `restart_mixes_passes`, found by independent tests of the clients.

The leader keeps a client's first activations for the whole attempt. After an image was replaced:

- A client that had only reconnected failed against its checksum at every retry, so training stopped. The leader now starts a new attempt on that
  report, three times at most for one client and commit, so that a nondeterministic client still times out.
- A client that had restarted had no checksum. It applied the old image's activation gradient to the new image, and that committed. Forward and backward replies now carry
  their checksums. If they differ, the leader starts a new attempt. The window is not [sealed](../decisions/failover-and-departure-skip-client-update.md) by such a
  pass, so its sum is never read.

A new attempt after every restart would need no checksums, but 900 restarting clients would starve training.

Test: `tests/simulations/cluster/test_changed_passes.py`. Cost: 20 to 40 bytes in each reply, and the uploads in flight for each replacement that is detected.
