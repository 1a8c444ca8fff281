"""A client's entry pauses a run whose new rates are ambiguous, and `cluster.assigned_rates` continues it."""

import pytest

from gpsl.protocol import operator_messages as api
from tests.end_to_end.cluster import SAMPLE_COUNTS, Cluster
from tests.end_to_end.test_admitted_horizon import admit_clients
from tests.end_to_end.test_continuation import EXACT, assert_equals_plain_training, list_rates
from tests.training.tasks import ConfigurableTask, build_task

pytestmark = pytest.mark.slow


class LoweredRateTask(ConfigurableTask):
    def build_scheduler(self, optimizer, total_steps):
        scheduler = super().build_scheduler(optimizer, total_steps)

        def lower_rate(*_):
            if scheduler.last_epoch == 2:
                for group in optimizer.param_groups:
                    group["lr"] /= 4

        optimizer.register_step_pre_hook(lower_rate)
        return scheduler


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.cluster.TASK_NAME", f"{__name__}:LoweredRateTask")
    with Cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


def test_entry_beside_an_assigned_rate_pauses_until_the_operator_chooses(cluster):
    config = {"optimizer": "adamw", "scheduler": "cosine", "sample_counts": SAMPLE_COUNTS}
    first_total_steps, total_steps = admit_clients(cluster, [0], config, epochs=2, **EXACT)
    cluster.call_leader(api.ResumeRun())
    run = cluster.wait_until(lambda status: status.run.error).run
    assert run.committed_steps == 5 and "cluster.assigned_rates=keep" in run.error
    cluster.call_leader(api.ChangeSettings({"assigned_rates": "discard"}))
    cluster.resume_run()
    result, task = cluster.finish_run(), build_task(config)
    rates = list_rates(task, first_total_steps)[:5] + list_rates(task, total_steps)[5:]
    assert_equals_plain_training(result, task, [*rates[:2], *(rate / 4 for rate in rates[2:5]), *rates[5:]])
