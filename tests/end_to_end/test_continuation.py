"""A paused or finished run continues with more epochs or another rate, on real processes."""

import contextlib
import json
import os

import pytest
import torch
from torch.utils.data import default_collate

from gpsl.deployment.operator import RequestFailedError
from gpsl.ledger import commands
from gpsl.model.task import ClientContext
from gpsl.protocol import operator_messages as api
from gpsl.replica.process import SNAPSHOT_INTERVAL_S
from tests.end_to_end.cluster import SAMPLE_COUNTS, Cluster, assert_same_result
from tests.training.tasks import ConfigurableTask, build_task

TASK = {"is_random": True, "optimizer": "adamw"}
EXACT = {"window_steps": 1, "pipeline_depth": 1}


def continue_run(cluster, **values):
    request = api.ContinueRun(os.urandom(16), **values)
    for _ in range(2):  # As after a failover.
        cluster.call_leader(request)


@pytest.mark.slow
def test_finished_run_with_another_epoch_equals_the_longer_run(cluster):
    expected = cluster.train(TASK, epochs=2)
    cluster.train(TASK)
    with pytest.raises(RequestFailedError, match="pass a larger --epochs"):
        continue_run(cluster, learning_rate_factor=0.5)
    continue_run(cluster, epochs=2)
    result = cluster.finish_run()
    assert_same_result(result, expected)
    assert len(result.list_commands(commands.ContinueRun)) == 1 and result.audit.is_finished


@pytest.mark.parametrize(
    "scheduler",
    ["cosine", *(pytest.param(name, marks=pytest.mark.slow) for name in ("constant", "multi_step"))],
)
def test_continued_run_equals_plain_training_with_the_new_schedule(cluster, scheduler):
    config = {"optimizer": "adamw", "scheduler": scheduler, "sample_counts": SAMPLE_COUNTS}
    cluster.train(config, max_steps=5, **EXACT)
    continue_run(cluster, max_steps=30, learning_rate_factor=0.3)
    cluster.call_leader(api.PauseRun(20))  # The next attempt restores the scaled rates.
    cluster.wait_until(lambda status: status.run.phase in ("paused", "finished"))
    with contextlib.suppress(RequestFailedError):
        cluster.resume_run()
    result = cluster.finish_run()

    task = build_task(config)
    rates = list_rates(task, 5) + [0.3 * rate for rate in list_rates(task, 30)[5:]]
    assert_equals_plain_training(result, task, rates)


def assert_equals_plain_training(result, task, rates):
    model = torch.nn.ModuleDict({"client": task.build_client_model(), "server": task.build_server_model()})
    optimizer = task.build_optimizer(model.parameters())
    datasets = [task.load_dataset(ClientContext(str(client))) for client in range(len(SAMPLE_COUNTS))]
    for rate, rows in zip(rates, result.steps, strict=True):
        inputs, labels = default_collate([datasets[client][index] for _, client, index in rows])
        optimizer.param_groups[0]["lr"] = rate
        optimizer.zero_grad()
        task.compute_loss(model["server"](model["client"](inputs)), labels).backward()
        optimizer.step()
    torch.testing.assert_close(result.weights, dict(model.state_dict()), rtol=0, atol=1e-4)


def list_rates(task, total_steps):
    optimizer = task.build_optimizer([torch.nn.Parameter(torch.zeros(1))])
    scheduler, rates = task.build_scheduler(optimizer, total_steps), []
    for _ in range(total_steps):
        rates.append(optimizer.param_groups[0]["lr"])
        optimizer.step()
        if scheduler:
            scheduler.step()
    return rates


@pytest.mark.slow
def test_client_layers_that_had_finished_train_again(cluster):
    first = cluster.train(TASK, max_steps=20, client_training_fraction=0.5)
    continue_run(cluster, max_steps=50)
    second = cluster.finish_run()
    assert not torch.equal(first.weights["client.1.0.weight"], second.weights["client.1.0.weight"])


@pytest.mark.slow
def test_drop_guard_judges_the_epoch_that_only_lent_samples(cluster, tmp_path):
    overrides_path = tmp_path / "overrides.json"
    overrides_path.write_text("{}")
    cluster.start_run({"overrides_path": str(overrides_path)}, pause_step=4)
    overrides_path.write_text(json.dumps({"sample_counts": [100, *SAMPLE_COUNTS[1:]]}))
    cluster.resume_run()
    assert cluster.finish_run().audit.dropped_samples == 0
    continue_run(cluster, epochs=2)
    assert cluster.accept_loss() == api.GuardedLoss(missing_sample_counts={"0": 140})
    assert cluster.finish_run().audit.dropped_samples == 140


@pytest.mark.slow
@pytest.mark.parametrize("has_ids", [False, True])
def test_added_epoch_uses_the_data_at_the_continuation(cluster, tmp_path, has_ids):
    overrides_path = tmp_path / "overrides.json"
    overrides_path.write_text("{}")
    first = cluster.train({"overrides_path": str(overrides_path), "has_ids": has_ids})
    borrowed = [index for epoch, client, index in first.steps[-1] if (epoch, client) == (1, 0)]
    sample_counts = [max(borrowed), *(count + 20 for count in SAMPLE_COUNTS[1:])]
    overrides_path.write_text(json.dumps({"sample_counts": sample_counts}))
    cluster.call_leader(api.ChangeSettings({"max_drop_fraction": 1}))
    continue_run(cluster, epochs=2)
    result = cluster.finish_run()
    sample_counts[0] += 1  # The removed sample that the first epoch's last step had borrowed.
    assert [result.list_indices(1, c) for c in range(6)] == [list(range(count)) for count in sample_counts]
    assert cluster.wait_until(bool).run.total_steps == len(result.steps)


@pytest.mark.slow
def test_client_that_was_down_at_the_end_of_the_run_is_in_the_added_epoch(cluster):
    cluster.start_run(pause_step=40)
    cluster.act_on_clients("depart", [1])
    cluster.resume_run()
    cluster.finish_run()
    cluster.act_on_clients("start", [1])
    continue_run(cluster, epochs=2)
    assert cluster.finish_run().list_indices(1, 1) == list(range(SAMPLE_COUNTS[1]))


@pytest.mark.slow
def test_storage_outage_at_the_end_of_the_run_drops_nothing_from_the_added_epoch(cluster, tmp_path):
    overrides_path = tmp_path / "overrides.json"
    overrides_path.write_text("{}")
    cluster.start_run({"overrides_path": str(overrides_path)}, pause_step=4)
    overrides_path.write_text(json.dumps({"sample_counts": [*SAMPLE_COUNTS[:4], 0, 1]}))
    cluster.resume_run()
    cluster.finish_run()
    overrides_path.write_text("{}")
    continue_run(cluster, epochs=2)
    assert cluster.finish_run().list_indices(1, 4) == list(range(SAMPLE_COUNTS[4]))


class EpochCountTask(ConfigurableTask):
    """Reads `training.epochs` on the replicas and on the clients."""

    def compute_loss(self, outputs, labels):
        return super().compute_loss(outputs / self.training_settings.epochs, labels)

    def load_dataset(self, client):
        dataset = super().load_dataset(client)
        dataset.features /= self.training_settings.epochs
        return dataset


@pytest.mark.slow
def test_restarts_do_not_change_a_continued_run(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.cluster.TASK_NAME", f"{__name__}:EpochCountTask")
    with Cluster(tmp_path, replica_count=1) as cluster:
        cluster.train()
        continue_run(cluster, epochs=2)
        expected = cluster.finish_run()
        cluster.train()
        cluster.act_on_clients("kill", range(6))
        continue_run(cluster, epochs=2)
        cluster.sleep(SNAPSHOT_INTERVAL_S + 1)
        cluster.processes.kill_replica(0)
        cluster.processes.start_replica(0)
        cluster.act_on_clients("start", range(6))
        assert_same_result(cluster.finish_run(), expected)
