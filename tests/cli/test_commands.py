"""The commands without a running replica."""

import os
import shutil
import subprocess
import sys
from unittest import mock

import pytest
import safetensors.torch
import torch
import uvloop

from gpsl.cli.common import escape_text, resolve_output_file
from gpsl.cli.export import fetch_state
from gpsl.cli.status import format_status
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.deployment.cluster_file import load_cluster_file
from gpsl.deployment.operator import Operator, RequestFailedError
from gpsl.errors import GpslError
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.run_state import Checkpoint
from gpsl.ledger.state import PastRun
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings
from gpsl.storage.files import lock_directory
from tests.cli.harness import REPOSITORY_ROOT, Deployment, run_gpsl, wait_until
from tests.cli.image_task import build_unsplit_model, write_clinic


@pytest.fixture
def deployment(tmp_path):
    """Its ports are reserved, so they refuse connections."""
    with Deployment(tmp_path, 3, ["North"]) as deployment:
        yield deployment


def test_operator_commands_do_not_import_torch(deployment):
    program = (
        "import atexit, sys; from gpsl.cli.main import main; "
        "atexit.register(lambda: print('torch' in sys.modules)); main()"
    )
    for arguments in (["--help"], ["status", "--bundle", deployment.bundles / "operator"]):
        result = subprocess.run([sys.executable, "-c", program, *arguments], capture_output=True, text=True)
        assert result.stdout.splitlines()[-1] == "False"


def test_init_prints_the_next_steps_and_never_overwrites(deployment):
    assert f"GPSL_BUNDLE={deployment.bundles / 'operator'}" in deployment.init_result.stdout
    arguments = ["--clients", deployment.directory / "clinics.csv", "--output-dir", deployment.bundles]
    assert "never overwritten" in run_gpsl("init", deployment.cluster_file, *arguments, exit_code=1).stderr


def test_status_without_replicas(deployment):
    assert deployment.run_operator("status", exit_code=1).stdout.count("unreachable") == 3
    assert deployment.get_status()["leader_id"] is None


def test_status_without_a_leader_shows_the_newest_replica():
    statuses = [
        api.ReplicaStatus(0, "recovering", 2, None, "waiting for replica 2", 5, 7, None, None),
        api.ReplicaStatus(1, "follower", 2, None, "", 9, 8, None, None),
        "no answer",
    ]
    text = "\n".join(format_status({0: "a:1", 1: "b:1", 2: "c:1"}, dict(enumerate(statuses))))
    for expected in (
        "waiting for replica 2",
        "no answer",
        "state of replica 1 may be stale",
        "8 in the roster",
    ):
        assert expected in text


def test_terminal_controls_are_escaped(tmp_path):
    assert escape_text("[bold]Süd\x1b[2J\n\u202e\x9b") == "[bold]Süd\\x1b[2J\\n\\u202e\\x9b"
    result = run_gpsl("status", "--bundle", tmp_path / "a\x07\x1b]0;b", exit_code=1)
    assert "a\\x07\\x1b]0;b" in result.stderr


def test_add_writes_nothing_if_the_cluster_is_unreachable(deployment):
    result = deployment.run_operator("clients", "add", "South", "--timeout", 0.1, exit_code=1)
    assert "no leader answered" in result.stderr
    assert [path.name for path in (deployment.bundles / "clients").iterdir()] == ["North"]


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("training.batchsize=4", "unknown field `batchsize`"),
        ("cluster.election_timeout_ms=60", "`gpsl init` fixed it at 1000"),
        ('replicas=[{host="127.0.0.1"}]', "differ from those in --bundle"),
        ("training.task=tests.cli.image_task:Absent", "has no attribute 'Absent'"),
        ("task.learning_rate=-1", "Invalid learning rate"),
    ],
)
def test_run_start_checks_the_settings_locally(deployment, override, message):
    result = deployment.run_operator("run", "start", deployment.cluster_file, "--set", override, exit_code=1)
    assert message in result.stderr


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        (None, "is not a safetensors file"),
        ({"head.bias": None}, "lack 1 tensors, such as 'head.bias'"),
        ({"head.bias": torch.zeros(3)}, "size mismatch for head.bias"),
        ({"extra": torch.zeros(1)}, "unknown tensors, such as 'extra'"),
        ({}, "no leader answered"),
    ],
)
def test_run_start_checks_the_initial_weights_locally(deployment, tmp_path, changes, message):
    path = tmp_path / "weights"
    if changes is None:
        torch.save(build_unsplit_model().state_dict(), path)
    else:
        tensors = build_unsplit_model().state_dict() | changes
        safetensors.torch.save_file({key: value for key, value in tensors.items() if value is not None}, path)
    arguments = ["run", "start", deployment.cluster_file, "--initial-weights", path, "--timeout", 0.1]
    assert message in deployment.run_operator(*arguments, exit_code=1).stderr


def test_client_check_lists_unreadable_samples(deployment):
    directory = deployment.get_data_directory("North")
    write_clinic(directory, 10, 5, seed=0)
    (directory / "image-007.png").write_bytes(b"damaged")
    (directory / "held-out-002.png").unlink()
    bundle = deployment.bundles / "clients" / "North"
    result = run_gpsl("client", "--check", "--bundle", bundle, "--data-dir", directory, exit_code=1)
    listed_ids = [line.split(":")[0].strip() for line in result.stdout.splitlines() if line.startswith(" ")]
    assert listed_ids == ["image-007.png", "held-out-002.png"]
    assert "64 bytes of activations and 8 bytes of labels" in result.stdout
    assert "no TLS connection to 3 of 3 replicas; 1 of 10 training samples" in result.stderr


def test_client_fails_before_it_connects(deployment, tmp_path):
    arguments = ["client", "--bundle", deployment.bundles / "clients" / "North", "--state-dir", tmp_path]
    assert "importing task" in run_gpsl(*arguments, "--task", "absent_module:Task", exit_code=1).stderr
    assert "not a directory" in run_gpsl(*arguments, "--data-dir", tmp_path / "absent", exit_code=1).stderr
    with mock.patch("gpsl.logs.configure_logging"):
        with lock_directory(tmp_path):
            assert "in use by another process" in run_gpsl(*arguments, "--leave", exit_code=1).stderr
        result = run_gpsl(*arguments, "--leave", "--timeout", 0.1, exit_code=1)
        assert "no leader announced a run" in result.stderr


def test_leave_connects_without_an_importable_task(deployment, tmp_path):
    arguments = ["--bundle", deployment.bundles / "clients" / "North", "--state-dir", tmp_path, "--leave"]
    with mock.patch("gpsl.logs.configure_logging"):
        result = run_gpsl("client", *arguments, "--task", "absent_module:Task", "--timeout", 0.1, exit_code=1)
    assert "no leader announced a run" in result.stderr


def test_client_refuses_the_records_of_another_client(deployment, tmp_path):
    records = REPOSITORY_ROOT / "tests" / "compatibility" / "c82dd08" / "output" / "records" / "0"
    shutil.copytree(records, tmp_path / "state" / "records")
    arguments = ["--bundle", deployment.bundles / "clients" / "North", "--state-dir", tmp_path / "state"]
    with mock.patch("gpsl.logs.configure_logging"):
        result = run_gpsl("client", *arguments, "--leave", "--timeout", 0.1, exit_code=1)
    assert "records of client '0', but the bundle is for 'North'" in result.stderr


def test_report_does_not_replace_a_pipe(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    result = run_gpsl("report", tmp_path, "--output", tmp_path / "pipe", exit_code=1)
    assert "must name a regular file" in result.stderr


@pytest.mark.parametrize("address", ["9400", ":9400", "127.0.0.1:http", "127.0.0.1:70000"])
def test_coordinator_refuses_a_bad_metrics_address(tmp_path, address):
    result = run_gpsl(
        "coordinator", "--bundle", tmp_path, "--state-dir", tmp_path, "--metrics", address, exit_code=1
    )
    assert "must have the form HOST:PORT" in result.stderr


def test_export_does_not_replace_a_pipe_or_a_link(deployment, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    result = deployment.run_operator("export", "--output", tmp_path / "pipe", "--timeout", 0.1, exit_code=1)
    assert "must name a regular file" in result.stderr
    (tmp_path / "link").symlink_to("model")
    assert resolve_output_file(tmp_path / "link") == tmp_path.resolve() / "model"


def test_wait_names_a_failed_final_evaluation(deployment):
    evaluation = RecordEvaluation(2, 0, {}, [], [], "compute_metrics raised KeyError")
    run = api.RunStatus("id", "finished", "", 2, 2, 0, 0.5, None, 0, [], {}, [], [], evaluation)
    status = api.ReplicaStatus(
        0, "leader", 1, 0, "", 5, 1, run, api.LeaderStatus(1, 0, [], "", [], {}, False)
    )
    with (
        mock.patch.object(Operator, "call_leader", return_value=status),
        mock.patch.object(Operator, "get_leader_status", return_value=status),
    ):
        assert evaluation.error in deployment.run_operator("run", "wait", exit_code=1).stderr


def test_start_waits_for_the_previous_final_evaluation(deployment):
    run = api.RunStatus("id", "finished", "", 2, 2, 0, 0.5, None, 0, [], {}, [], [], None)
    statuses = [
        api.ReplicaStatus(0, "leader", 1, 0, "", 5, 1, run, None, awaits_final_evaluation=is_pending)
        for is_pending in (True, True, False)
    ]

    def answer_request(request, reply_type):
        assert isinstance(request, api.GetStatus) or not statuses
        if isinstance(request, api.ListRuns):
            return api.RunList([])
        return statuses.pop(0) if statuses else api.Done()

    with (
        mock.patch.object(Operator, "call_leader", side_effect=answer_request),
        mock.patch.object(Operator, "get_leader_status", side_effect=lambda: statuses.pop(0)),
    ):
        assert "Started run" in deployment.run_operator("run", "start", deployment.cluster_file).stdout


def test_init_refuses_a_task_without_a_class(deployment, tmp_path_factory):
    directory = tmp_path_factory.mktemp("init")
    (directory / "cluster.toml").write_text(deployment.cluster_file.read_text().replace(":Image", ".Image"))
    options = ["--clients", deployment.directory / "clinics.csv", "--output-dir", directory / "bundles"]
    assert "'module:Class'" in run_gpsl("init", directory / "cluster.toml", *options, exit_code=1).stderr
    assert not (directory / "bundles").exists()


def test_terminated_init_leaves_no_private_keys(deployment, tmp_path_factory):
    tmp_path = tmp_path_factory.mktemp("init")
    (tmp_path / "clinics.csv").write_text("name\n" + "".join(f"clinic-{index}\n" for index in range(10_000)))
    arguments = ["init", deployment.cluster_file, "--clients", "clinics.csv", "--output-dir", "bundles"]
    with subprocess.Popen([sys.executable, "-m", "gpsl", *arguments], cwd=tmp_path) as process:
        wait_until(lambda: any(tmp_path.glob(".gpsl-staging-*/clients")))
        process.terminate()
    assert [path.name for path in tmp_path.iterdir()] == ["clinics.csv"]


class CollectingOperator:
    """Commits a step between calls, and holds only the last state, if `is_readable`."""

    def __init__(self, is_readable):
        self.is_readable, self.step = is_readable, 0

    async def call_leader(self, request, reply_type):
        self.step += 1
        checkpoint = Checkpoint(self.step, self.step, bytes([self.step]))
        if isinstance(request, api.ListRuns):
            return api.RunList([PastRun(b"run", RunSettings(), 1, [checkpoint], None)])
        if not (self.is_readable and request == api.ReadLastState(b"run")):
            raise RequestFailedError("the blob is missing")
        return api.Blob(memoryview(checkpoint.state_digest), checkpoint)

    read_state = Operator.read_state


def test_export_reads_the_last_state_although_each_commit_releases_one():
    _, checkpoint, state = uvloop.run(fetch_state(CollectingOperator(True), "", None))
    assert (checkpoint.step, state.index_blob) == (2, b"\x02")
    with pytest.raises(GpslError, match="the blob is missing"):
        uvloop.run(fetch_state(CollectingOperator(False), "", None))


def test_start_learns_the_replicas_that_its_bundle_lacks(deployment):
    override = 'replicas=[{host="127.0.0.1"}]'
    addresses = load_cluster_file(deployment.cluster_file, [override]).replicas

    async def get_statuses(operator):
        operator.replicas = ReplicaSet.from_addresses(addresses)

    replies = [api.ReplicaStatus(0, "leader", 1, 0, "", 5, 1, None, None), api.Done(), api.RunList([])]
    with (
        mock.patch.object(Operator, "get_statuses", get_statuses),
        mock.patch.object(Operator, "call_leader", side_effect=replies),
    ):
        result = deployment.run_operator("run", "start", deployment.cluster_file, "--set", override)
    assert "Started run" in result.stdout
