"""A run never finishes on a trial's schedule unless the trial has passed."""

import pytest

from gpsl.errors import GpslError
from gpsl.protocol import operator_messages as api
from tests.end_to_end.cluster import Cluster
from tests.end_to_end.test_automatic_schedule import AUTOMATIC, SLOW_TASK

pytestmark = pytest.mark.slow


def stop_successor(cluster):
    """Return why its predecessor was abandoned."""
    status = cluster.wait_until(lambda s: s.run and (s.run.predecessor or s.run.phase == "finished"))
    cluster.call_leader(api.StopRun())
    return status.run.predecessor.reason


@pytest.mark.parametrize(("optimizer", "cause"), [("sgd", "drift is nan"), ("adamw", "not finite")])
def test_trial_that_diverges_is_abandoned(tmp_path, optimizer, cause):
    with Cluster(tmp_path, replica_count=1) as cluster:
        task = SLOW_TASK | {"optimizer": optimizer, "learning_rate": 1e30}
        cluster.start_run(task, is_awaited=False, **AUTOMATIC)
        assert cause in stop_successor(cluster)


def test_successor_that_also_diverges_reports_it(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        task = SLOW_TASK | {"optimizer": "adamw", "learning_rate": 1e30}
        cluster.start_run(task, is_awaited=False, **AUTOMATIC)
        run = cluster.wait_until(lambda status: status.run and status.run.error).run
        cluster.call_leader(api.StopRun())
        assert run.predecessor and "not finite" in run.error


def test_trial_whose_samples_run_out_is_abandoned(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.start_run(SLOW_TASK, pause_step=4, **AUTOMATIC)
        cluster.call_leader(api.DropClients(["1", "2", "3", "4", "5"]))
        cluster.call_leader(api.PauseRun(10_000))
        assert "samples ran out" in stop_successor(cluster)


def test_length_cannot_change_before_the_verdict(tmp_path):
    with Cluster(tmp_path, replica_count=1) as cluster:
        paused_run = cluster.start_run(SLOW_TASK, pause_step=4, **AUTOMATIC).run
        for limits in ({"epochs": 2}, {"max_steps": 500}):
            with pytest.raises(GpslError, match="before its verdict"):
                cluster.call_leader(api.ContinueRun(bytes(16), **limits))
        cluster.call_leader(api.PauseRun(paused_run.committed_steps + 1))
        assert cluster.wait_for_pause().run.run_id == paused_run.run_id
