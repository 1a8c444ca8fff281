"""A client that was absent when the run began lengthens the learning-rate horizon when it enters."""

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.end_to_end.cluster import SAMPLE_COUNTS
from tests.end_to_end.test_continuation import EXACT, assert_equals_plain_training, list_rates
from tests.training.tasks import build_task

pytestmark = pytest.mark.slow


@pytest.mark.parametrize("clients", [[0], [0, 1, 2]], ids=["one client", "three clients"])
def test_admission_equals_plain_training_with_the_longer_schedule(cluster, clients):
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": SAMPLE_COUNTS}
    cluster.act_on_clients("kill", clients)
    try:
        cluster.start_run(config, 5, is_awaited=False, epochs=2, **EXACT)
        cluster.wait_until(lambda status: status.leader.awaited_count == len(clients))
        cluster.call_leader(api.AcceptLoss(api.GuardedLoss([str(client) for client in clients])))
        first_total_steps = cluster.wait_for_pause().run.total_steps
    finally:
        cluster.act_on_clients("start", clients)
    total_steps = cluster.wait_until(lambda status: not status.run.departures).run.total_steps
    cluster.resume_run()
    result, task = cluster.finish_run(), build_task(config)
    assert len(result.list_commands(commands.AdmitClient)) == len(clients)
    assert first_total_steps < total_steps == len(result.steps)
    rates = list_rates(task, first_total_steps)[:5] + list_rates(task, total_steps)[5:]
    assert_equals_plain_training(result, task, rates)
