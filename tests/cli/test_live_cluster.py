"""Operator commands and certificate checks against one running replica, with no client process."""

import io
import shutil
from datetime import timedelta
from unittest import mock

import pytest
import uvloop
from torch.utils.data import random_split

from gpsl.client.check import check_connections
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.passes.engine import ClientEngine
from gpsl.deployment import certificates
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator, RequestFailedError
from gpsl.deployment.provision import issue_client_bundle
from gpsl.ledger.commands import RegisterClients, decode_record
from gpsl.model.loading import select_device
from gpsl.model.task import ClientContext
from gpsl.protocol import operator_messages as api
from gpsl.settings import RunSettings, TrainingSettings
from gpsl.transport.tls import Credentials
from tests.cli.harness import Deployment, run_gpsl, wait_until
from tests.cli.image_task import CLASSES, ImageTask, write_clinic


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("cluster"), 1, ["North", "South", "East"]) as deployment:
        deployment.start_replica(0)
        deployment.wait_for_leader()
        yield deployment
        deployment.terminate_nodes(0)


def check_connection(bundle_directory):
    (result,) = uvloop.run(check_connections(load_bundle(bundle_directory, "client"))).values()
    return result


def is_admitted(bundle_directory):
    return check_connection(bundle_directory).detail == "connected and registered"


def substitute_certificate(bundle_directory, source_directory, output_directory):
    """Copy a bundle with the certificate and key of another, which `bundle.json` does not reveal."""
    shutil.copytree(bundle_directory, output_directory)
    source = Credentials.from_directory(source_directory)
    for path in (source.certificate_path, source.key_path):
        shutil.copy(path, output_directory)
    return output_directory


class RandomSplitTask(ImageTask):
    def load_dataset(self, client):
        return random_split(super().load_dataset(client), [0.5, 0.5])[0]


def test_check_reads_the_samples_that_training_reads(deployment, tmp_path):
    names = [row[0] for row in write_clinic(tmp_path, 24, 2, seed=0)]
    task_name = f"{__name__}:RandomSplitTask"
    engine = ClientEngine(
        RunSettings(TrainingSettings(task=task_name), task={"classes": CLASSES}), select_device("cpu")
    )
    training_set = DatasetSource(engine, ClientContext("East", 0, tmp_path), 2).load_training_dataset(0)
    for index in set(range(24)) - set(training_set.indices):
        (tmp_path / names[index]).unlink()
    arguments = [
        "--bundle",
        deployment.bundles / "clients" / "East",
        "--data-dir",
        tmp_path,
        "--task",
        task_name,
    ]
    assert (
        "Training samples: 12, of which 0 are unreadable" in run_gpsl("client", "--check", *arguments).stdout
    )


def test_renew_revoke_and_readmit(deployment):
    run_operator = deployment.run_operator
    bundles = [deployment.bundles / "clients" / name for name in ("West", "West@2", "West@3", "West@4")]
    run_operator("clients", "add", "West")
    assert "already registered" in run_operator("clients", "add", "WEST", exit_code=1).stderr
    run_operator("clients", "renew", "west")
    assert [is_admitted(bundle) for bundle in bundles[:2]] == [True, True]
    run_operator("clients", "renew", "West", "--revoke-old")
    assert [is_admitted(bundle) for bundle in bundles[:3]] == [False, False, True]
    run_operator("clients", "revoke", "West")
    assert "revoked or not registered" in check_connection(bundles[2]).detail
    assert "readmits" in run_operator("clients", "renew", "West", exit_code=1).stderr
    assert "Readmitted 'West'" in run_operator("clients", "add", "West").stdout
    assert [is_admitted(bundle) for bundle in bundles] == [False, False, False, True]
    run_operator("clients", "revoke", "West")


@pytest.mark.parametrize("name", ["<script>", "../x", "=1+1", "a\x1b[2Jb"])
def test_add_refuses_an_unsafe_name(deployment, name):
    paths = set(deployment.bundles.rglob("*"))
    result = deployment.run_operator("clients", "add", name, exit_code=1)
    assert f"client name {name!r}" in result.stderr
    assert set(deployment.bundles.rglob("*")) == paths


def test_unknown_client_is_an_error(deployment):
    for command in ("renew", "revoke", "drop"):
        result = deployment.run_operator("clients", command, "Absent", exit_code=1)
        assert "no client is named 'Absent'" in result.stderr


def test_expired_certificate_is_refused(deployment, tmp_path):
    north = deployment.bundles / "clients" / "North"
    with mock.patch.object(certificates, "CLIENT_VALIDITY", timedelta(hours=-1)):
        registration = issue_client_bundle(deployment.bundles / "operator", "North", tmp_path / "expired")
    operator = Operator(load_bundle(deployment.bundles / "operator", "operator"))
    uvloop.run(operator.call_leader(api.RegisterClients([("North", registration.serial)]), api.Done))
    assert "expired on" in run_gpsl("client", "--check", "--bundle", tmp_path / "expired", exit_code=1).stderr
    bundle = substitute_certificate(north, tmp_path / "expired", tmp_path / "substituted")
    assert not check_connection(bundle).is_authenticated
    assert is_admitted(north)


def test_foreign_certificate_is_refused(deployment, tmp_path):
    clients_file = deployment.directory / "clinics.csv"
    run_gpsl("init", deployment.cluster_file, "--clients", clients_file, "--output-dir", tmp_path / "foreign")
    foreign = tmp_path / "foreign" / "clients" / "North"
    assert "its certificate is not valid for this bundle" in check_connection(foreign).detail
    bundle = substitute_certificate(
        deployment.bundles / "clients" / "North", foreign, tmp_path / "substituted"
    )
    assert not check_connection(bundle).is_authenticated
    result = deployment.run_operator("clients", "add", "North", "--issued", foreign, exit_code=1)
    assert "another cluster" in result.stderr


def test_client_cannot_act_as_an_operator(deployment, tmp_path):
    north = deployment.bundles / "clients" / "North"
    result = run_gpsl("clients", "revoke", "South", "--bundle", north, exit_code=1)
    assert "needs a bundle with the role 'operator'" in result.stderr
    bundle = substitute_certificate(deployment.bundles / "operator", north, tmp_path / "substituted")
    operator = Operator(load_bundle(bundle, "operator"))
    for request in (api.RevokeClient("South"), api.ListClients()):
        with pytest.raises((ConnectionError, RequestFailedError)):
            uvloop.run(operator.call_replica(0, request))
    assert is_admitted(deployment.bundles / "clients" / "South")


def test_client_cannot_act_as_a_replica(deployment, tmp_path):
    north = deployment.bundles / "clients" / "North"
    result = run_gpsl("coordinator", "--bundle", north, "--state-dir", tmp_path / "state", exit_code=1)
    assert "needs a bundle with the role 'replica'" in result.stderr
    assert not (tmp_path / "state").exists()


def test_override_recovery_needs_confirmation_and_a_recovering_replica(deployment):
    arguments = ["coordinator", "override-recovery", "--replica", 0]
    with mock.patch("sys.stdin", io.StringIO("n\n")):
        declined = deployment.run_operator(*arguments, exit_code=1)
    assert "LOST" in declined.stdout
    assert "not recovering" not in declined.stderr
    assert "replica 0 is not recovering" in deployment.run_operator(*arguments, "--yes", exit_code=1).stderr


def test_run_reports_a_task_that_the_replica_cannot_import(deployment):
    arguments = [
        "run",
        "start",
        deployment.cluster_file,
        "--set",
        "training.task=absent_module:Task",
        "--wait",
    ]
    result = deployment.run_operator(*arguments, exit_code=1)
    assert "the Task is not checked on this host" in result.stderr
    assert "the run is paused after step 0: replica 0: importing task 'absent_module:Task'" in result.stderr
    assert "gpsl run resume" in deployment.run_operator("status").stdout
    deployment.run_operator("run", "stop")


@pytest.mark.parametrize("accept_command", [("run", "accept-loss"), ("clients", "drop", "--timed-out")])
def test_drop_guard_waits_for_the_operator(deployment, tmp_path, accept_command):
    run_operator = deployment.run_operator
    run_operator(
        "run", "start", deployment.cluster_file, "--set", "cluster.departure_timeout_s=0.5", "--no-check"
    )
    wait_until(lambda: "Timed out (3):\n  North\n  South\n  East" in run_operator("status").stdout)
    assert "Blocked: drop guard" in run_operator("status").stdout
    assert "no committed state" in run_operator("export", "--output", tmp_path / "x", exit_code=1).stderr
    assert "would drop (3):\n  North: all samples, until it returns" in run_operator("status").stdout
    run_operator(*accept_command)
    assert "holds nothing" in run_operator("run", "accept-loss", exit_code=1).stderr
    run_operator("clients", "drop", "East")
    departures = deployment.get_status()["run"]["departures"]
    reasons = {departure["client"]: departure["reason"] for departure in departures}
    assert reasons == {"North": "accepted", "South": "accepted", "East": "operator"}
    assert "Accepted the inputs of 'North'" in run_operator("clients", "accept-inputs", "north").stdout
    assert "Renewed 'East'" in run_operator("clients", "renew", "East").stdout
    ledger = uvloop.run(Operator(load_bundle(deployment.bundles / "operator", "operator")).read_ledger())
    commands = [decode_record(entry.payload).command for entry in ledger if entry.payload]
    assert not [command for command in commands if isinstance(command, RegisterClients)][-1].lifts_drop
    assert "Readmitted 'East'" in run_operator("clients", "add", "East").stdout
    run_operator("run", "pause")
    assert deployment.get_status()["run"]["phase"] == "paused"
    assert "The run is paused" in run_operator("run", "resume", "--pause-at", 0).stdout
    run_operator("run", "stop")
    assert "was stopped" in run_operator("run", "wait", exit_code=1).stderr
    assert "no run is in progress" in run_operator("run", "resume", exit_code=1).stderr
