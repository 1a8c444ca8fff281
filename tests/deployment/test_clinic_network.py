"""One run with a proxy, a bandwidth cap, training hours, a change of the replicas and a continuation."""

import json
import os
import signal
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
import torch

from gpsl.data import compute_masked_bce_loss
from tests.cli.harness import wait_until
from tests.cli.image_task import write_clinic
from tests.deployment.changing_deployment import ChangingDeployment
from tests.deployment.densenet_task import TASK_NAME, build_unsplit_model, load_images
from tests.transport.http_proxy import HttpProxy

CLIENTS = ["North", "South"]
TEST_TIMEOUT_S = 900
HOURS_PERIOD_S = 30
OFF_HOURS_S = 8
MAX_TRAINED_LOSS = 0.2
"""An untrained model has about 0.7."""
# Early stopping never triggers, but has every checkpoint evaluated and the best one kept.
SETTINGS = {
    "training.task": TASK_NAME,
    "training.epochs": 3,
    "training.window_steps": 2,
    "training.pipeline_depth": 2,
    "training.early_stopping_metric": "loss",
    "training.early_stopping_evaluations": 9,
    "training.keep_checkpoints": 1,
}


def build_hours_settings():
    """Return training hours that exclude the last OFF_HOURS_S of every HOURS_PERIOD_S."""
    now, duration = datetime.now(UTC), timedelta(seconds=HOURS_PERIOD_S - OFF_HOURS_S)
    starts = [now + timedelta(seconds=offset) for offset in range(0, TEST_TIMEOUT_S, HOURS_PERIOD_S)]
    hours = ", ".join(f"{start:%X}-{start + duration:%X}" for start in starts)
    return {"cluster.training_hours": hours, "cluster.time_zone": "UTC"}


def start_run(deployment, settings, *options):
    overrides = [f"--set={key}={value}" for key, value in settings.items()]
    options = "--set=training.sample_order_seed=1", *options  # The tests compare the runs of one cluster.
    deployment.run_operator("run", "start", deployment.cluster_file, *overrides, *options, "--wait")


def continue_run(deployment):
    """Add an epoch at half the rate. Return the validation losses, the best weights and the last weights."""
    deployment.run_operator("run", "continue", "--epochs", 4, "--lr-factor", 0.5)
    deployment.run_operator("run", "wait")
    history = json.loads(deployment.run_operator("run", "metrics", "--history", "--json").stdout)
    losses = {entry["step"]: entry["metrics"]["loss"] for entry in history}
    return losses, deployment.export_weights("--best", "loss"), deployment.export_weights()


def end_hours_during_a_window(deployment, pause_step):
    """Suspend South, so that a window stays in flight until the training hours end."""

    def get_resume_time():
        return deployment.get_status()["leader"]["resumes_at"]

    south = deployment.processes["South"]
    wait_until(get_resume_time)
    wait_until(lambda: not get_resume_time())
    south.send_signal(signal.SIGSTOP)
    deployment.run_operator("run", "resume", "--pause-at", pause_step)
    resume_time = datetime.fromisoformat(wait_until(get_resume_time))
    south.send_signal(signal.SIGCONT)
    run = deployment.get_status()["run"]
    assert run["phase"] == "off_hours"
    deployment.run_operator("run", "wait", "--step", run["committed_steps"] + 1)
    assert datetime.now(UTC) >= resume_time
    deployment.run_operator("run", "wait", "--step", pause_step)


def compute_validation_loss(deployment, model):
    directories = map(deployment.get_data_directory, CLIENTS)
    samples = [sample for directory in directories for sample in load_images(directory, "validation.csv")]
    images, labels = torch.utils.data.default_collate(samples)
    return compute_masked_bce_loss(model(images), labels).item()


@pytest.mark.timm
@pytest.mark.timeout(TEST_TIMEOUT_S)
def test_proxy_hours_and_replica_change_leave_the_weights_unchanged(tmp_path):
    with ChangingDeployment(tmp_path, 3, CLIENTS) as deployment, HttpProxy() as proxy:

        def start_client(name, *options):
            deployment.start_client(
                name, "--task", TASK_NAME, "--records-dir", tmp_path / "records" / name, *options
            )

        for index in range(3):
            deployment.start_replica(index)
        for seed, name in enumerate(CLIENTS):
            write_clinic(deployment.get_data_directory(name), 40, 8, seed)
            start_client(name)
        start_run(deployment, SETTINGS)
        expected_losses, *expected_weights = continue_run(deployment)
        assert list(expected_losses) == [10, 20, 30, 40]

        deployment.terminate_nodes("South")
        with mock.patch.dict(os.environ, HTTPS_PROXY=proxy.url):
            start_client("South", "--max-bandwidth", "20")
        start_run(deployment, SETTINGS | build_hours_settings(), "--pause-at", 4)
        end_hours_during_a_window(deployment, pause_step=14)

        # Without replicas 0 and 1, every commit needs both new replicas.
        deployment.begin_change(*range(5))
        for replica_id in (3, 4):
            deployment.start_replica(replica_id)
        deployment.run_operator("replicas", "wait")
        deployment.terminate_nodes(0, 1)
        deployment.run_operator("run", "resume")
        deployment.run_operator("run", "wait")
        losses, best_weights, last_weights = continue_run(deployment)

        assert losses == expected_losses
        torch.testing.assert_close([best_weights, last_weights], expected_weights, rtol=0, atol=0)
        model = build_unsplit_model()
        model.load_state_dict(best_weights)
        best_loss = compute_validation_loss(deployment, model.eval())
        assert best_loss == pytest.approx(min(losses.values()), rel=1e-3)
        assert min(losses.values()) < losses[10]
        # After 40 steps, BatchNorm's running statistics still lag the weights, also in exact training.
        model.load_state_dict(last_weights)
        assert compute_validation_loss(deployment, model.train()) < MAX_TRAINED_LOSS
        assert deployment.get_status()["run"]["dropped_samples"] == 0
        operator_bundle = deployment.bundles / "operator"
        deployment.run_operator("audit", "--bundle", operator_bundle, "--records", tmp_path / "records")
        assert len(proxy.relayed_data) > 2**17
