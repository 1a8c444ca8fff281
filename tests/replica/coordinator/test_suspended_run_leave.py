"""A leave and a return during an evaluation count for the continuation of the training run."""

import json

import pytest

from gpsl.cli import clients, run_list
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.protocol.chain_messages import ChainHead
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.gateway_messages import ChainHeadReported
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import RunSettings
from tests.replica.coordinator.test_operator_requests import Replica
from tests.simulations.cluster.model import FINGERPRINT


def start_evaluation(dropped_names=()):
    replica = Replica()
    replica.start_run()
    for name in dropped_names:
        replica.send_request(api.DropClients([name]))
    replica.finish_run()
    settings = RunSettings(is_evaluation=True)
    replica.coordinator.leadership.end_run_leadership()
    replica.commit_commands(commands.StartRun(b"next", settings, bytes(32), None, suspends_training_run=True))
    replica.send_trainer_reply(trainer.Prepared(b"next", FINGERPRINT, TensorSizes(0, 4, 4, 8), True))
    return replica


def test_leave_and_return_reach_the_suspended_run():
    replica = start_evaluation()
    membership = replica.coordinator.leadership.run_leader.membership
    membership.handle_leave(1, wire.Leave("announced"))
    replica.commit_proposals()
    assert replica.state.suspended_run.leaving_clients == {1}
    membership.presence.handle_session_opened(1)
    replica.commit_proposals()
    assert not replica.state.suspended_run.leaving_clients


def test_stop_ends_the_continuation_only_if_it_names_the_training_run():
    replica = start_evaluation()
    for _ in range(2):
        assert replica.send_request(api.StopRun(run_id=b"next".hex())) == api.Done()
    assert replica.state.suspended_run
    assert replica.send_request(api.StopRun(run_id=b"first".hex())) == api.Done()
    assert "was stopped" in replica.send_request(api.ContinueRun(b"id", 2, 9, run_id=b"first".hex())).detail


def test_settings_reach_the_suspended_run_once_the_evaluation_has_ended():
    replica = start_evaluation()
    replica.send_request(api.StopRun())
    assert replica.send_request(api.ChangeSettings({"departure_timeout_s": 900.0})) == api.Done()
    runs = replica.state.run, replica.state.suspended_run
    assert [run.settings.cluster.departure_timeout_s for run in runs] == [300, 900]


def test_evaluation_that_an_earlier_release_has_queued_keeps_the_run_continuable():
    replica = Replica()
    replica.start_run()
    replica.finish_run()
    replica.coordinator.leadership.end_run_leadership()
    start = commands.StartRun(b"next", RunSettings(is_evaluation=True), bytes(32), None)
    replica.commit_commands(commands.QueueRun(start))
    for replica.now in (0, 10):
        replica.coordinator._run_queue.handle_tick()
        replica.commit_proposals()
    assert (replica.state.run.run_id, replica.state.suspended_run.run_id) == (b"next", b"first")


def test_list_has_a_continued_run_before_its_evaluation(monkeypatch, capsys):
    replica = start_evaluation()
    replica.send_request(api.StopRun())
    replica.commit_commands(commands.ReopenRun(b"first", None))
    monkeypatch.setattr(run_list, "load_operator", lambda *_: None)
    monkeypatch.setattr(run_list, "call_leader", lambda _, request, __: replica.send_request(request))
    run_list.list_runs(None, is_json=True)
    assert [row["kind"] for row in json.loads(capsys.readouterr().out)] == ["training", "evaluation"]


def test_add_readmits_a_client_that_was_dropped_from_the_suspended_run():
    replica = start_evaluation(["South"])

    def list_excluded_names():
        rows = replica.send_request(api.ListClients()).clients
        return [row.name for row in rows if clients._is_excluded_by_operator(None, row)]

    assert list_excluded_names() == ["South"]
    replica.send_request(api.RegisterClients([("South", 2)], purpose="admit"))
    assert not list_excluded_names()


def test_restored_queue_omits_a_run_of_which_a_client_has_commits(caplog):
    replica = Replica()
    replica.start_run()
    replica.finish_run()
    replica.coordinator.leadership.end_run_leadership()
    for run_id in (b"lost", b"new"):
        replica.commit_commands(commands.QueueRun(commands.StartRun(run_id, RunSettings(), None, None)))
    heads = tuple(ChainHead(run_id, 3, bytes(32)) for run_id in (b"first", b"lost"))
    replica.coordinator.handle_gateway_events(0, [ChainHeadReported("North", heads, 1)])
    for replica.now in (0, 10, 20):
        replica.coordinator._run_queue.handle_tick()
        replica.commit_proposals()
    assert replica.state.run.run_id == b"new" and replica.state.cancelled_run_ids == [b"lost"]
    assert f"queued run {b'lost'.hex()} is deleted" in caplog.text


@pytest.mark.parametrize(("name", "serial"), [("South", 1), ("North", 7), ("Unknown", 1)])
def test_chain_heads_of_an_invalid_certificate_delete_no_queued_run(name, serial):
    replica = Replica()
    replica.send_request(api.RevokeClient("South"))
    replica.start_run()
    replica.finish_run()
    replica.coordinator.leadership.end_run_leadership()
    replica.commit_commands(commands.QueueRun(commands.StartRun(b"queued", RunSettings(), None, None)))
    report = ChainHeadReported(name, (ChainHead(b"queued", 3, bytes(32)),), serial)
    replica.coordinator.handle_gateway_events(0, [report])
    for replica.now in (0, 10):
        replica.coordinator._run_queue.handle_tick()
        replica.commit_proposals()
    assert replica.state.run.run_id == b"queued"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the start checks the chain heads")
def test_restored_run_ends_if_a_client_with_its_lost_commits_connects_after_its_start():
    replica = Replica()
    replica.start_run()
    replica.finish_run()
    replica.coordinator.leadership.end_run_leadership()
    replica.commit_commands(commands.QueueRun(commands.StartRun(b"lost", RunSettings(), None, None)))
    for replica.now in (0, 10, 20, 30):
        if replica.now == 20:
            report = ChainHeadReported("North", (ChainHead(b"lost", 3, bytes(32)),), 1)
            replica.coordinator.handle_gateway_events(0, [report])
        replica.coordinator._run_queue.handle_tick()
        replica.commit_proposals()
    assert replica.state.run.run_id != b"lost" or replica.state.run.is_stopped
