"""How long an evaluation waits for a client, and which results count for early stopping."""

import itertools
from unittest.mock import Mock

import pytest
import torch
from msgspec.structs import replace

from gpsl.ledger import commands
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.ledger.layout import RowType
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.evaluation import (
    DISCONNECTED_TIMEOUT_S,
    MAX_STOPPED_TIMEOUT_S,
    Evaluation,
    select_checkpoint,
)
from gpsl.replica.coordinator.session_events import _handle_client_event
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.settings import RunSettings, TrainingSettings
from tests.cli.image_task import IMAGE_SIZE
from tests.client.test_worker import run_validation, start_validation_worker
from tests.replica.coordinator.test_pipeline import CLIENTS, STEP_COUNT, Leader


@pytest.mark.parametrize("is_finished_run", [False, True])
@pytest.mark.parametrize("is_connected", [False, True])
def test_only_a_disconnected_client_of_a_finished_run_gets_a_shorter_timeout(is_connected, is_finished_run):
    leader = Leader(depth=1)
    leader.run.is_stopped = is_finished_run
    leader.send_to_gateway = lambda gateway, command: None
    sessions = leader.sessions
    if is_connected:
        sessions.open_session(CLIENTS[1], 0)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    timeout_s = leader.run.settings.cluster.departure_timeout_s
    timeout_s = DISCONNECTED_TIMEOUT_S if is_finished_run and not is_connected else timeout_s
    for leader.now, is_finished in ((timeout_s - 1, False), (timeout_s + 1, True)):
        evaluation.check_completion()
        assert (trainer.FinishEvaluation(7, 0, list(CLIENTS), True) in leader.trainer_requests) is is_finished


@pytest.mark.parametrize("is_training", [False, True])
def test_load_report_of_an_awaited_client_is_progress(is_training):
    leader = Leader(depth=1)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    timeout_s = leader.run.settings.cluster.departure_timeout_s
    leader.now = timeout_s - 1
    run_leader = Mock(run=leader.run, evaluation=evaluation, pipeline=Mock() if is_training else None)
    _handle_client_event(run_leader, CLIENTS[0], wire.DatasetLoaded(1.0))
    for leader.now, is_finished in ((timeout_s + 1, False), (2 * timeout_s, True)):
        evaluation.check_completion()
        assert (trainer.FinishEvaluation(7, 0, list(CLIENTS), True) in leader.trainer_requests) is is_finished


DEPARTURE = commands.DepartClients([commands.Departure(1, "no_contact", 0, STEP_COUNT, True)])


def test_disconnected_client_that_departs_during_an_evaluation_gets_a_shorter_timeout():
    leader = Leader(depth=1)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    leader.now = DISCONNECTED_TIMEOUT_S + 1
    assert finish_evaluation(leader, evaluation) is None
    apply_run_command(leader.run, DEPARTURE, b"")
    assert finish_evaluation(leader, evaluation).missing_clients == [1]


@pytest.mark.parametrize(
    ("command", "is_connected", "timeout_s"),
    [
        (None, False, 86_400),
        ("stop", False, DISCONNECTED_TIMEOUT_S),
        ("stop", True, MAX_STOPPED_TIMEOUT_S),
        ("revoke", False, DISCONNECTED_TIMEOUT_S),
        ("leave", False, DISCONNECTED_TIMEOUT_S),
    ],
)
def test_operator_ends_the_wait_of_a_final_evaluation_with_a_store(command, is_connected, timeout_s):
    leader = Leader(depth=1)
    run, leader.send_to_gateway = leader.run, lambda gateway, command: None
    run.settings = replace(
        run.settings,
        training=replace(run.settings.training, max_steps=0, max_prefetch_bytes=2**20),
        cluster=replace(run.settings.cluster, departure_timeout_s=86_400),
    )
    if is_connected:
        leader.sessions.open_session(1, 0)
    options = {"is_revoked": lambda client: True} if command == "revoke" else {}
    evaluation = Evaluation(7, run, run.latest_checkpoint, leader, leader.sessions, **options)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    if command == "leave":
        apply_run_command(run, commands.RecordLeave(1, True), b"")
    run.is_stopped, leader.now = command == "stop", timeout_s - 1
    assert run.is_finished and finish_evaluation(leader, evaluation) is None
    leader.now += 2
    assert finish_evaluation(leader, evaluation).missing_clients == [1]


def test_timeout_continues_after_the_off_hours():
    leader = Leader(depth=1)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    leader.now = leader.run.settings.cluster.departure_timeout_s - 1
    evaluation.set_suspended(True)
    leader.now += 40_000
    evaluation.set_suspended(False)
    assert finish_evaluation(leader, evaluation) is None
    leader.now += 2
    assert finish_evaluation(leader, evaluation).missing_clients == [1]


def pass_off_hours(leader, evaluation, duration_s):
    """Client 1 is outside its hours for `duration_s`."""
    evaluation.handle_tick([])
    leader.now += duration_s
    evaluation.handle_tick([1])


@pytest.mark.parametrize("is_stopped", [False, True])
def test_final_evaluation_awaits_the_hours_of_a_client_unless_the_run_is_stopped(is_stopped):
    leader = Leader(depth=1)
    run = leader.run
    run.settings = replace(run.settings, training=replace(run.settings.training, max_steps=0))
    evaluation = Evaluation(7, run, run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    leader.now = DISCONNECTED_TIMEOUT_S - 1
    pass_off_hours(leader, evaluation, 40_000)
    run.is_stopped = is_stopped
    pass_off_hours(leader, evaluation, 1)
    leader.now += DISCONNECTED_TIMEOUT_S - 0.5
    assert (finish_evaluation(leader, evaluation) is not None) is is_stopped
    leader.now += 1
    assert finish_evaluation(leader, evaluation).missing_clients == [1]


def test_client_whose_rows_are_stored_does_not_block_an_evaluation():
    leader = Leader(depth=1)
    reader = Mock(find_upload=lambda client, digest: Mock() if client == 1 else None)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions, reader)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    leader.now = 20.0
    assert evaluation.get_blocking_clients() == ({0}, 20.0)
    send_reply(evaluation, 0)
    assert evaluation.get_blocking_clients() == (set(), 0.0) and evaluation.get_awaited_clients() == {1}


def test_timeout_accumulates_over_the_periods_of_a_client():
    leader = Leader(depth=1)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    for _ in range(3):
        pass_off_hours(leader, evaluation, 40_000)
        assert finish_evaluation(leader, evaluation) is None
        leader.now += 0.4 * leader.run.settings.cluster.departure_timeout_s
    assert finish_evaluation(leader, evaluation).missing_clients == [1]


def test_hours_of_a_client_suspend_the_timeout_of_its_burst():
    leader, evaluation = begin_required_evaluation()
    assert send_reply(evaluation, 1, unreadable_count=20).is_outage
    pass_off_hours(leader, evaluation, 40_000)
    assert send_reply(evaluation, 1, unreadable_count=20).is_outage
    leader.now += leader.run.settings.cluster.departure_timeout_s
    assert send_reply(evaluation, 1, unreadable_count=20) is None


def begin_required_evaluation():
    """Return the leader and an evaluation that client 0 has completed."""
    leader = Leader(depth=1)
    leader.run.early_stopping = EarlyStopping("loss", 2)
    leader.run.checkpoints.append(leader.run.latest_checkpoint)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    send_reply(evaluation, 0)
    return leader, evaluation


def send_reply(evaluation, client, error="", unreadable_count=0):
    empty = memoryview(b"")
    return evaluation.handle_client_reply(
        client, wire.ValidationReply(7, 0, unreadable_count, empty, empty, error)
    )


def finish_evaluation(leader, evaluation):
    """Return the result, or None if the evaluation still waits."""
    evaluation.check_completion()
    if not isinstance(request := leader.trainer_requests[-1], trainer.FinishEvaluation):
        return None
    result = commands.RecordEvaluation(request.step, 1, {"loss": 1.0}, [], request.missing_clients)
    return evaluation.handle_trainer_reply(trainer.EvaluationFinished(7, result))


def test_required_evaluation_waits_until_the_client_departs():
    leader, evaluation = begin_required_evaluation()
    leader.now = 10 * leader.run.settings.cluster.departure_timeout_s
    assert finish_evaluation(leader, evaluation) is None and evaluation.get_awaited_clients() == {1}
    apply_run_command(leader.run, DEPARTURE, b"")
    result = finish_evaluation(leader, evaluation)
    assert result.missing_clients == [1] and not result.is_partial and not evaluation.is_outdated(result)
    apply_run_command(leader.run, result, b"")
    assert leader.run.early_stopping.best_evaluation.missing_clients == [1]


def test_committed_checkpoint_is_evaluated_while_later_windows_replicate():
    committed = Leader(depth=1).run
    committed.checkpoints.append(checkpoint := committed.latest_checkpoint)
    proposed = replace(committed, step_count=1)
    assert select_checkpoint(committed, proposed, are_equal=False) == checkpoint
    for change in ({"checkpoints": []}, {"evaluation": commands.RecordEvaluation(0, 0, {}, [], [])}):
        assert select_checkpoint(committed, replace(proposed, **change), are_equal=False) is None


@pytest.mark.parametrize("hung_clients", [[], [0]])
def test_requests_with_large_weights_wait_for_earlier_ones(hung_clients):
    leader = Leader(depth=1, weights_bytes=2**25)
    leader.run.settings = RunSettings(TrainingSettings(2, max_in_flight_bytes=2**26))
    leader.send_to_gateway = lambda gateway, command: None
    for client in CLIENTS:
        leader.sessions.open_session(client, 0)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    for client in CLIENTS:
        assert finish_evaluation(leader, evaluation) is None
        assert evaluation.get_awaited_clients() == {client, *hung_clients}
        if client in hung_clients:
            leader.now += 2 * leader.run.settings.cluster.departure_timeout_s
        else:
            send_reply(evaluation, client)
    assert finish_evaluation(leader, evaluation).missing_clients == hung_clients


def test_pause_suspends_the_timeout_of_a_burst():
    leader, evaluation = begin_required_evaluation()
    assert send_reply(evaluation, 1, unreadable_count=100).is_outage
    apply_run_command(leader.run, commands.PauseRun(0), b"")
    leader.now = 2 * leader.run.settings.cluster.departure_timeout_s
    assert finish_evaluation(leader, evaluation) is None
    apply_run_command(leader.run, commands.PauseRun(None), b"")
    assert send_reply(evaluation, 1, unreadable_count=100).is_outage


def test_client_whose_validation_set_is_gone_is_awaited_and_then_missing():
    leader, evaluation = begin_required_evaluation()
    leader.run.validated_clients.add(1)
    assert send_reply(evaluation, 1).is_outage and finish_evaluation(leader, evaluation) is None
    leader.now = 2 * leader.run.settings.cluster.departure_timeout_s
    assert send_reply(evaluation, 1) is None
    result = finish_evaluation(leader, evaluation)
    assert result.missing_clients == [1] and not result.is_partial and not evaluation.is_outdated(result)


def test_result_is_outdated_after_a_membership_change():
    leader, evaluation = begin_required_evaluation()
    send_reply(evaluation, 1)
    result = finish_evaluation(leader, evaluation)
    apply_run_command(leader.run, DEPARTURE, b"")
    assert evaluation.is_outdated(result)


@pytest.mark.parametrize("is_accepted", [False, True])
def test_accepted_validation_failure_does_not_make_the_final_result_partial(monkeypatch, is_accepted):
    leader, evaluation = begin_required_evaluation()
    monkeypatch.setattr(type(leader.run), "is_finished", True)
    leader.run.accepted_validation_failures = {1} if is_accepted else set()
    send_reply(evaluation, 1, "OSError")
    leader.now = leader.run.settings.cluster.departure_timeout_s + 1
    result = finish_evaluation(leader, evaluation)
    assert result.missing_clients == [1] and result.is_partial is not is_accepted


def test_required_evaluation_repeats_a_failed_request():
    leader, evaluation = begin_required_evaluation()
    leader.sessions.open_session(1, 0)
    assert "OSError" in send_reply(evaluation, 1, "OSError").detail
    leader.now = wire.get_heartbeat_interval_s(leader.run.settings.cluster.departure_timeout_s)
    assert finish_evaluation(leader, evaluation) is None
    assert isinstance(leader.last_gateway_command.request, wire.ValidationRequest)
    send_reply(evaluation, 1)
    assert finish_evaluation(leader, evaluation).missing_clients == []


@pytest.mark.parametrize("is_persistent", [False, True])
def test_burst_of_unreadable_samples_is_retried_until_the_departure_timeout(is_persistent):
    leader, evaluation = begin_required_evaluation()
    timeout_s = leader.run.settings.cluster.departure_timeout_s
    for leader.now in (0, timeout_s - 1):
        assert send_reply(evaluation, 1, unreadable_count=6).is_outage
        assert finish_evaluation(leader, evaluation) is None
    leader.now = timeout_s
    assert send_reply(evaluation, 1, unreadable_count=6 * is_persistent) is None
    assert finish_evaluation(leader, evaluation).unreadable_samples == ({1: 6} if is_persistent else {})


def test_samples_that_the_previous_evaluation_lacked_are_no_burst():
    leader, evaluation = begin_required_evaluation()
    leader.run.step_count = 10
    leader.run.checkpoints.append(leader.run.latest_checkpoint)
    leader.run.evaluation = commands.RecordEvaluation(0, 1, {"loss": 1.0}, [], [], "", {1: 20})
    assert send_reply(evaluation, 1, unreadable_count=26).is_outage
    assert send_reply(evaluation, 1, unreadable_count=25) is None


def test_partial_final_evaluation_is_not_the_best_and_is_repeated_after_a_continuation():
    leader, evaluation = begin_required_evaluation()
    run, leader.now = leader.run, DISCONNECTED_TIMEOUT_S + 1
    run.settings = replace(run.settings, training=replace(run.settings.training, max_steps=0))
    result = finish_evaluation(leader, evaluation)
    apply_run_command(run, result, b"")
    assert result.is_partial and run.early_stopping.best_step is None and not run.awaits_evaluation
    apply_run_command(run, commands.ContinueRun(b"id", 1, None, STEP_COUNT, 1.0, False), b"")
    assert run.awaits_evaluation


@pytest.mark.parametrize("is_evaluated_first", [False, True])
def test_evaluation_of_the_continued_step_is_not_counted_in_either_order(is_evaluated_first):
    stopping = EarlyStopping("loss", 2)
    stopping.add_evaluation(commands.RecordEvaluation(10, 1, {"loss": 0.0}, [], []))
    result = commands.RecordEvaluation(20, 1, {"loss": 1.0}, [], [])
    actions = [lambda: stopping.restart_count(20), lambda: stopping.add_evaluation(result)]
    for action in reversed(actions) if is_evaluated_first else actions:
        action()
    assert stopping.unimproved_count == 0


def send_other_activations():
    """Return the evaluation after every client has replied with another activation shape."""
    leader, empty = Leader(depth=1), memoryview(b"")
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    layout = replace(evaluation._layout, activation=RowType("float32", (7, 7)))
    reply = wire.ValidationReply(7, 0, 0, empty, empty, layout=layout)
    assert all(evaluation.handle_client_reply(client, reply) for client in CLIENTS)
    return evaluation


@pytest.mark.parametrize("sample_count", [0, 1])
def test_result_without_samples_names_a_cause(sample_count):
    result = commands.RecordEvaluation(0, sample_count, {}, [], list(CLIENTS))
    result = send_other_activations().handle_trainer_reply(trainer.EvaluationFinished(7, result))
    assert "its validation samples have" in result.error if sample_count == 0 else not result.error


SOFT_LABEL, OTHER_LABEL = RowType("float32", (7,)), RowType("int64", ())


def begin_evaluation(is_required=False):
    """Return the leader and an evaluation of three clients."""
    leader = Leader(depth=1)
    if is_required:
        leader.run.early_stopping = EarlyStopping("loss", 2)
        leader.run.checkpoints.append(leader.run.latest_checkpoint)
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation._next_rows = dict.fromkeys(range(3), 0)
    evaluation._layout = replace(evaluation._layout, label=SOFT_LABEL)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    return leader, evaluation


def send_row(evaluation, client, is_other_label):
    layout = replace(evaluation._layout, label=OTHER_LABEL) if is_other_label else evaluation._layout
    rows = [memoryview(bytes(row_type.row_bytes)) for row_type in (layout.activation, layout.label)]
    reply = wire.ValidationReply(7, 0, 1, *rows, layout=layout)
    assert evaluation.expects_reply(client, reply)
    if not (problem := evaluation.handle_client_reply(client, reply)):
        evaluation.handle_trainer_reply(trainer.RowsEvaluated(7, client))
    return problem


@pytest.mark.parametrize(
    ("other_label_clients", "expected_clients"), [({0, 1, 2}, []), ({0}, [0]), ({0, 2}, [0, 2])]
)
def test_one_label_type_is_pooled_in_any_order_of_replies(other_label_clients, expected_clients):
    for clients in itertools.permutations(range(3)):
        leader, evaluation = begin_evaluation()
        for client in clients:
            assert not evaluation.check_completion()
            assert not send_row(evaluation, client, client in other_label_clients)
        assert list(evaluation.check_completion()) == expected_clients
        assert leader.trainer_requests[-1] == trainer.FinishEvaluation(7, 0, expected_clients, True)


@pytest.mark.parametrize(
    ("training_label", "validation_label"),
    [
        (RowType("float32", ()), RowType("float32", (1,))),
        (RowType("float32", (1,)), RowType("int64", ())),
        (RowType("int64", ()), RowType("float64", ())),
        (SOFT_LABEL, RowType("float32", ())),
        (SOFT_LABEL, RowType("int64", (1,))),
    ],
)
def test_other_label_type_than_class_indices_for_soft_labels_is_refused(training_label, validation_label):
    _, evaluation = begin_evaluation()
    evaluation._layout = replace(evaluation._layout, label=training_label)
    layout = replace(evaluation._layout, label=validation_label)
    rows = [memoryview(bytes(row_type.row_bytes)) for row_type in (layout.activation, layout.label)]
    assert evaluation.handle_client_reply(0, wire.ValidationReply(7, 0, 1, *rows, layout=layout))


def test_training_label_type_wins_a_tie():
    _, evaluation = begin_evaluation()
    assert not (send_row(evaluation, 0, True) or send_row(evaluation, 1, False) or send_reply(evaluation, 2))
    assert list(evaluation.check_completion()) == [0]


def test_required_evaluation_waits_until_a_deviating_label_type_is_corrected():
    leader, evaluation = begin_evaluation(is_required=True)
    assert not any(send_row(evaluation, client, client == 0) for client in range(3))
    assert "other clients have float32[7]" in evaluation.check_completion()[0]
    assert send_row(evaluation, 0, True) and finish_evaluation(leader, evaluation) is None
    assert not send_row(evaluation, 0, False)
    request = leader.trainer_requests[-1]
    assert (request.label_type, request.is_first) == (SOFT_LABEL, True)
    assert finish_evaluation(leader, evaluation).missing_clients == []


@pytest.mark.parametrize("shape", [(2, 256), (256, 2)])
def test_reply_with_larger_validation_labels_fits_the_frame_limit(monkeypatch, shape):
    leader, requests = Leader(depth=1), []
    layout = replace(leader.run.initialization.layout, label=RowType("float16", shape))
    leader.run.initialization = replace(leader.run.initialization, layout=layout)
    monkeypatch.setattr(
        type(leader.sessions), "send_request", lambda _, *arguments: requests.append(arguments)
    )
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    _, request, reply_bytes = requests[0]
    assert layout.activation.row_bytes + RowType("int64", (256,)).row_bytes <= request.max_row_bytes
    assert request.max_rows * request.max_row_bytes <= reply_bytes


@pytest.mark.parametrize("is_required", [False, True])
def test_layout_without_rows_from_a_client_is_refused_by_name(tmp_path, is_required):
    samples = list(zip(torch.rand(5, IMAGE_SIZE**2), torch.zeros(5, 256), strict=True))
    worker = start_validation_worker(tmp_path, lambda _: samples)
    leader, evaluation = begin_evaluation(is_required)
    evaluation._layout = layout = replace(run_validation(worker).layout, label=SOFT_LABEL)
    reply = run_validation(worker, layout.activation.row_bytes + SOFT_LABEL.row_bytes)
    assert (reply.total_rows, len(reply.activations), len(reply.labels)) == (5, 0, 0)
    problem = evaluation.handle_client_reply(0, reply)
    assert "float32[256]" in problem.detail and not problem.is_outage
    assert not (send_row(evaluation, 1, False) or send_row(evaluation, 2, False))
    result = finish_evaluation(leader, evaluation)
    if is_required:
        assert result is None and evaluation.get_awaited_clients() == {0}
    else:
        assert (result.missing_clients, result.is_partial, result.unreadable_samples) == ([0], True, {})
