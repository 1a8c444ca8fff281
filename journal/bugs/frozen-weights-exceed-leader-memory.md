# Copies of frozen weights exceeded the leader's memory bound

Case `frozen_weights_exceed_leader_memory`, found by an independent test of the resource limits. With a frozen client half of 25 MB and 8 gateways, the leader held 7.5 GiB instead of 4.6 at most.
Every window carried the same weights to each gateway and to the trainer, but the schedule counts one copy for each window.

Each of these processes now gets unchanged weights once in an attempt, at no cost. Test: `test_unchanged_weights_reach_each_gateway_and_the_trainer_once`.
