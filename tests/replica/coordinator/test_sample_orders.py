"""Equal batches in two runs would give two gradient sums that differ only in a changed sample."""

from random import Random

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.messages.gateway_messages import StartRunWithBlobs
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.transport.shared_buffer import build_blob
from tests.replica.coordinator.test_operator_requests import Replica


def start_run(replica, request):
    assert replica.send_request(request) == api.Done()
    return replica.state.run.settings.training.get_order_seed()


@pytest.mark.parametrize("seed", range(5))
def test_no_two_runs_of_a_cluster_share_a_default_order(seed):
    random, replica, order_seeds = Random(seed), Replica(), []
    for _ in range(12):
        arguments = random.randbytes(16), RunSettings(TrainingSettings(seed=random.choice([1, 2, 2**53])))
        has_weights = random.random() < 0.5
        request = (
            StartRunWithBlobs(*arguments, weights=build_blob([b"w"]))
            if has_weights
            else api.StartRun(*arguments)
        )
        order_seeds.append(start_run(replica, request))
        assert start_run(replica, request) == order_seeds[-1]
        assert replica.state.run.settings.training.seed == request.settings.training.seed
        order_seeds.append(plan_successor(replica.state.run, "").settings.training.get_order_seed())
        replica.send_request(api.StopRun())
    assert len(set(order_seeds)) == len(order_seeds)


def test_first_run_and_its_successor_depend_only_on_the_seed():
    replicas, settings = [Replica(), Replica()], RunSettings(TrainingSettings(seed=7))
    assert [start_run(r, api.StartRun(b"%d" % i, settings)) for i, r in enumerate(replicas)] == [7, 7]
    first, second = (plan_successor(replica.state.run, "").settings for replica in replicas)
    assert first == second and not first.has_first_run_order


def test_explicit_seed_repeats_an_order():
    replica, settings = Replica(), RunSettings(TrainingSettings(sample_order_seed=5))
    for run_id in (b"first", b"second"):
        assert start_run(replica, api.StartRun(run_id, settings)) == 5
        assert not replica.state.run.settings.has_first_run_order
        replica.send_request(api.StopRun())
