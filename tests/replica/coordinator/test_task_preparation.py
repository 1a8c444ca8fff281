"""A replica that cannot run the Task for a cause of its own host hands over, and a new signature counts."""

import errno
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.cli import run_signatures
from gpsl.consensus import interface as consensus
from gpsl.deployment.packages.archive import encode_archive
from gpsl.ledger import commands
from gpsl.ledger.state import summarize_run
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.client_hours import ClientHours
from gpsl.replica.coordinator.task_preparation import PACKAGE_RETRY_INTERVAL_S
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.trainer import task_package
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.deployment.packages import AUTHORITY, sign_settings
from tests.replica.coordinator.test_operator_requests import Replica
from tests.simulations.cluster.model import FINGERPRINT, LAYOUT

ARCHIVE = encode_archive({"study.py": b""})
SETTINGS = RunSettings(TrainingSettings(8, task="study:Task"))
PREPARED = trainer.Prepared(b"first", FINGERPRINT, TensorSizes(0, 4, 4, 8), False, gradient_sizes=(1,))


def start_run(settings):
    replica = Replica()
    replica.commit_commands(commands.StartRun(b"first", settings, None, None))
    return replica


def list_prepare_requests(replica):
    calls = replica.coordinator._environment.send_to_trainer.call_args_list
    return [call.args[0] for call in calls if isinstance(call.args[0], trainer.Prepare)]


def renew_signature(replica, settings, run_id):
    package = replace(settings.package, signed_at_ms=2)
    assert replica.send_request(api.SignPackage(package, run_id=run_id.hex())) == api.Done()
    return package


def test_replica_without_the_time_zone_does_not_train_until_the_zone_changes():
    cluster = ClusterSettings(training_hours="00:00-24:00", time_zone="America/Absent")
    replica = start_run(replace(SETTINGS, cluster=cluster))
    replica.coordinator._environment.get_wall_time = lambda: 0.0
    replica.send_trainer_reply(PREPARED)
    assert "lacks 'America/Absent'" in replica.health_reports[-1].problem
    assert replica.send_request(api.ChangeSettings({"time_zone": "UTC"})) == api.Done()
    assert replica.coordinator.leadership.run_leader and not replica.coordinator.get_status().problem


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_failed_extraction_pauses_no_run_and_is_repeated(tmp_path, monkeypatch, error_number):
    replica = start_run(sign_settings(tmp_path, SETTINGS, ARCHIVE))
    monkeypatch.setattr(task_package, "verify_signature", Mock())
    monkeypatch.setattr(
        "gpsl.deployment.packages.archive.extract_archive", Mock(side_effect=OSError(error_number, "fault"))
    )
    config = Mock(task_directory=str(tmp_path / "task"), bundle_directory=str(tmp_path))
    monkeypatch.setattr(task_package, "Signer", Mock())
    monkeypatch.setattr(task_package, "Credentials", Mock())
    (request,) = list_prepare_requests(replica)
    replica.send_trainer_reply(task_package.install_run_package(request, config, lambda _: ARCHIVE))
    assert not (replica.state.run.is_paused or (tmp_path / "task").exists())
    replica.now += PACKAGE_RETRY_INTERVAL_S
    replica.coordinator.task.handle_tick()
    replica.commit_proposals()
    assert len(list_prepare_requests(replica)) == 2 and "fault" in replica.health_reports[-1].problem
    replica.send_trainer_reply(PREPARED)
    assert replica.health_reports[-1] == consensus.ReportHealth(True, "", replica.state.applied_index)


def test_new_signature_is_announced(tmp_path):
    replica = start_run(settings := sign_settings(tmp_path, SETTINGS, ARCHIVE))
    replica.send_trainer_reply(PREPARED)
    sent = []
    replica.coordinator._environment.send_to_gateway = lambda *arguments: (
        sent.append(arguments[1]),
        replica._add_reply(*arguments),
    )
    package = renew_signature(replica, settings, b"first")
    assert [command.settings.package for command in sent if hasattr(command, "settings")] == [package]


def test_refusal_of_the_former_signature_does_not_pause_the_run(tmp_path):
    replica = start_run(settings := sign_settings(tmp_path, SETTINGS, ARCHIVE))
    package = renew_signature(replica, settings, b"first")
    replica.send_trainer_reply(trainer.TrainerFailed(None, "no valid signature", run_id=b"first"))
    assert not replica.state.run.is_paused and list_prepare_requests(replica)[-1].settings.package == package


def test_repeated_sign_task_puts_the_queue_in_the_order_that_clients_accept(tmp_path, monkeypatch, capsys):
    """The first and the third run have one package, and the second another."""
    all_settings = [replace(SETTINGS, name=f"run{index}", task={"rate": index % 2}) for index in range(3)]
    signed = [sign_settings(tmp_path, settings, ARCHIVE, role="client") for settings in all_settings]
    replica, times = start_run(signed[0]), iter(range(2, 99))
    for settings in signed[1:]:
        start = commands.StartRun(settings.name.encode(), settings, None, None)
        replica.commit_commands(commands.QueueRun(start))

    def call_leader(operator, request, reply_type):
        reply = replica.send_request(request)
        assert isinstance(reply, reply_type)
        return reply

    monkeypatch.setattr(run_signatures, "call_leader", call_leader)
    monkeypatch.setattr(
        run_signatures,
        "sign_task",
        lambda settings, *_: sign_settings(tmp_path, settings, ARCHIVE, signed_at_ms=next(times)),
    )
    monkeypatch.setattr("gpsl.transport.signatures.Signer", lambda _: Mock(authority=AUTHORITY))
    monkeypatch.setattr("gpsl.transport.tls.Credentials", Mock())
    for settings, remaining_name in zip(all_settings, ["run1", "run2", None], strict=True):
        run_signatures.renew_signatures(None, settings, ARCHIVE, tmp_path)
        assert capsys.readouterr().out.partition("order: ")[2].split() == list(filter(None, [remaining_name]))
    runs = summarize_run(replica.state.run), *replica.state.queued_runs
    assert [run.settings.package.signed_at_ms for run in runs] == [2, 4, 5]


@pytest.mark.parametrize("time_zone", ["localtime", "America/Absent"])
def test_client_with_a_zone_that_the_leader_cannot_resolve_does_not_time_out(time_zone):
    replica = Replica()
    replica.coordinator._environment.get_wall_time = lambda: 0.0
    replica.start_run()
    replica.commit_commands(commands.RecordPolicy(1, commands.DeclaredPolicy("00:00-24:00", time_zone)))
    leader, hours = replica.coordinator.leadership.run_leader, ClientHours()
    hours.apply_hours(leader, True)
    assert (
        set(leader.membership.timers.suspended_clients) == {1} and time_zone in hours.describe_absences()[1]
    )


def test_other_code_discards_the_weights_that_the_former_code_has_published():
    replica, build = start_run(SETTINGS), commands.Build("0.6.0", "", "", True, "cpu")
    replica.send_trainer_reply(trainer.TrainerStarted(build))
    replica.send_trainer_reply(replace(PREPARED, task_digest="former"))
    replica.commit_commands(commands.PublishWeights(bytes(32), LAYOUT, None, None, 2))
    replica.send_trainer_reply(replace(PREPARED, task_digest="edited"))
    assert replica.state.run.build.task_digest == "edited" and replica.state.run.publication is None
