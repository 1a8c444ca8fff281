"""A client that was absent when the run began lengthens the learning-rate horizon when it enters."""

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.end_to_end.cluster import SAMPLE_COUNTS, Cluster
from tests.end_to_end.test_automatic_schedule import AUTOMATIC, SLOW_TASK
from tests.end_to_end.test_continuation import EXACT, assert_equals_plain_training, list_rates
from tests.training.tasks import build_task

pytestmark = pytest.mark.slow


def admit_clients(cluster, clients, config, **training):
    """Start a run without `clients`, and admit them at step 5. Return `total_steps` before and after."""
    cluster.act_on_clients("kill", clients)
    try:
        cluster.start_run(config, 5, is_awaited=False, **training)
        cluster.wait_until(lambda status: status.leader.awaited_count == len(clients))
        cluster.call_leader(api.AcceptLoss(api.GuardedLoss([str(client) for client in clients])))
        first_total_steps = cluster.wait_for_pause().run.total_steps
    finally:
        cluster.act_on_clients("start", clients)
    return first_total_steps, cluster.wait_until(lambda status: not status.run.departures).run.total_steps


@pytest.mark.parametrize("clients", [[0], [0, 1, 2]], ids=["one client", "three clients"])
def test_admission_equals_plain_training_with_the_longer_schedule(cluster, clients):
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": SAMPLE_COUNTS}
    first_total_steps, total_steps = admit_clients(cluster, clients, config, epochs=2, **EXACT)
    cluster.resume_run()
    result, task = cluster.finish_run(), build_task(config)
    assert len(result.list_commands(commands.AdmitClient)) == len(clients)
    assert first_total_steps < total_steps == len(result.steps)
    rates = list_rates(task, first_total_steps)[:5] + list_rates(task, total_steps)[5:]
    assert_equals_plain_training(result, task, rates)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a trial's plan needs a fixed horizon")
def test_admission_during_a_trial_lengthens_the_horizon(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        first_total_steps, total_steps = admit_clients(cluster, [0], SLOW_TASK, epochs=2, **AUTOMATIC)
    assert first_total_steps < total_steps
