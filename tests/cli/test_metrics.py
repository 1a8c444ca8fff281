"""Validation history, the best checkpoint, early stopping and a continued run, through the commands."""

import json
from unittest import mock

import pytest
import safetensors
from tensorboardX.proto.event_pb2 import Event

from gpsl.cli import export
from gpsl.errors import ConfigurationError, GpslError
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.metric_goal import MetricGoal
from tests.cli.harness import Deployment
from tests.cli.image_task import write_clinic

CLIENT_NAMES = ["North", "South"]
KEEP_TWO = ["--set", "training.keep_checkpoints=2"]
EARLY_STOPPING = [
    *("--set", "training.epochs=9", "--set", "training.early_stopping_evaluations=2"),
    *("--set", "training.window_steps=2", "--set", "training.pipeline_depth=3"),
]


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("cluster"), 1, CLIENT_NAMES) as deployment:
        deployment.start_replica(0)
        for seed, name in enumerate(CLIENT_NAMES):
            write_clinic(deployment.get_data_directory(name), 40, 8, seed)
            deployment.start_client(name)
        deployment.wait_for_leader()
        yield deployment


def start_run(deployment, metric, *options, exit_code=0):
    options = (*EARLY_STOPPING, "--set", f"training.early_stopping_metric={metric}", *options)
    return deployment.run_operator(
        "run", "start", deployment.cluster_file, "--wait", *options, exit_code=exit_code
    )


def find_best_step(losses, kept_steps, partial_steps=(), departure_steps=()):
    missing_clients = {step: [1] for step in (*partial_steps, *departure_steps)}
    evaluations = [
        RecordEvaluation(
            step, 8, {"loss": loss}, [], missing_clients.get(step, []), is_partial=step in partial_steps
        )
        for step, loss in losses.items()
    ]
    return select_best_step(evaluations, kept_steps)


def select_best_step(evaluations, kept_steps, metric="loss"):
    run = mock.Mock(checkpoints=[mock.Mock(step=step) for step in kept_steps], is_deleted=False)
    run.settings.training.keep_checkpoints = len(kept_steps)
    with (
        mock.patch.object(export, "call_leader", return_value=mock.Mock(runs=[run], queued_runs=[])),
        mock.patch.object(export, "fetch_evaluations", return_value=evaluations),
    ):
        return export._find_best_step(None, "", metric)[1]


def read_scalars(path):
    """A TFRecord has a length, its checksum, the payload and another checksum."""
    content = path.read_bytes()
    while content:
        stop = 12 + int.from_bytes(content[:8], "little")
        event, content = Event.FromString(content[12:stop]), content[stop + 4 :]
        yield from (((value.tag, event.step), value.simple_value) for value in event.summary.value)


@pytest.mark.slow
def test_run_stops_early_and_continues_and_its_history_is_shown(deployment, tmp_path):
    """The loss falls, so its maximum is at the first checkpoint."""
    run_operator = deployment.run_operator
    assert "finished early, step 30 of 90" in start_run(deployment, "loss:max", *KEEP_TWO).stdout
    assert "loss:max was best at step 10" in run_operator("status").stdout
    run_operator("run", "continue", "--lr-factor", 0.5)
    assert "finished early, step 50 of 90" in run_operator("run", "wait").stdout

    history = json.loads(run_operator("run", "metrics", "--history", "--json").stdout)
    losses = {entry["step"]: entry["metrics"]["loss"] for entry in history}
    assert list(losses) == [10, 20, 30, 40, 50]
    assert f"{losses[20]:.4f}" in run_operator("run", "metrics", "--history").stdout
    south_loss = history[1]["clients"][1]["metrics"]["loss"]
    assert f"{south_loss:.4f}" in run_operator("run", "metrics", "--client", "south").stdout

    for metric, expected_step in (("loss", min([40, 50], key=losses.get)), ("loss:max", 10)):
        run_operator("export", "--output", tmp_path / "best", "--best", metric)
        run_operator("export", "--output", tmp_path / "expected", "--step", expected_step)
        best, expected = (
            dict(safetensors.deserialize((tmp_path / n).read_bytes())) for n in ("best", "expected")
        )
        assert best == expected
    error = run_operator("export", "--output", tmp_path / "best", "--best", "f1:max", exit_code=1).stderr
    assert "no checkpoint has a validation result for 'f1'" in error and "auroc_mean" in error

    for _ in range(2):
        run_operator("report", "--output", tmp_path / "report.html", "--tensorboard", tmp_path / "events")
    report = (tmp_path / "report.html").read_text()
    assert f"Step 20: {losses[20]:.4g}" in report and "After step 30, an operator continued" in report
    (event_path,) = tmp_path.glob("events/*/*")
    scalars = dict(read_scalars(event_path))
    assert scalars["validation/loss", 20] == pytest.approx(losses[20])
    assert scalars["clients_loss/South", 20] == pytest.approx(south_loss)
    assert scalars["training/loss", 50] == pytest.approx(deployment.get_status()["run"]["mean_loss"])
    assert scalars["logged/twice <loss>", 50] == pytest.approx(2 * scalars["training/loss", 50])
    assert "twice &lt;loss&gt;" in report


@pytest.mark.slow
def test_early_stopping_on_an_unknown_metric_pauses_the_run(deployment):
    assert "needs a direction" in start_run(deployment, "f1", exit_code=1).stderr
    assert (
        "paused after step 10: the evaluation of step 10 has no 'f1'"
        in start_run(deployment, "f1:max", exit_code=1).stderr
    )
    deployment.run_operator("run", "stop")


@pytest.mark.parametrize(
    ("losses", "expected_message"),
    [
        ({10: 0.1, 20: 0.3, 30: 0.2}, "step 10 had the best loss, 0.1000, .* = 2 has deleted it; --step 30 "),
        ({10: 0.1}, "has deleted it; no kept checkpoint has a result yet"),
    ],
)
def test_export_refuses_a_best_checkpoint_that_was_deleted(losses, expected_message):
    with pytest.raises(GpslError, match=expected_message):
        find_best_step(losses, kept_steps=[20, 30])


def test_export_prefers_the_earliest_kept_checkpoint_of_equal_ones():
    assert find_best_step({10: 0.1, 20: 0.1, 30: 0.1}, kept_steps=[20, 30]) == 20


@pytest.mark.parametrize(
    ("omissions", "expected_step", "expected_message"),
    [
        ({"partial_steps": [20]}, 10, "did not answer in time: the results of steps 20"),
        ({"partial_steps": [10, 20]}, 20, "This result omits 1 clients"),
        ({"departure_steps": [20]}, 20, "This result omits 1 clients"),
    ],
)
def test_export_skips_or_reports_a_result_with_missing_clients(
    omissions, expected_step, expected_message, capsys
):
    assert find_best_step({10: 0.2, 20: 0.1}, [10, 20], **omissions) == expected_step
    assert expected_message in capsys.readouterr().err


def test_metric_of_a_task_needs_a_direction():
    assert MetricGoal.parse("auroc_Mass") == ("auroc_Mass", False)
    assert MetricGoal.parse("a:b:min") == ("a:b", True)
    with pytest.raises(ConfigurationError, match="'rmse:min' or 'rmse:max'"):
        MetricGoal.parse("rmse")
