"""How long an evaluation waits for a client, and which results count for early stopping."""

import pytest
from msgspec.structs import replace

from gpsl.coordinator.evaluation import DISCONNECTED_TIMEOUT_S, Evaluation, select_checkpoint
from gpsl.ledger import commands
from gpsl.ledger.early_stopping import EarlyStopping
from gpsl.protocol import client_messages as wire
from gpsl.protocol import trainer_messages as trainer
from gpsl.settings import RunSettings, TrainingSettings
from tests.coordinator.test_pipeline import CLIENTS, STEP_COUNT, Leader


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
        assert (trainer.FinishEvaluation(7, 0, list(CLIENTS)) in leader.trainer_requests) is is_finished


DEPARTURE = commands.DepartClients([commands.Departure(1, "no_contact", 0, STEP_COUNT, True)])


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
    leader.run.apply_command(DEPARTURE, b"")
    result = finish_evaluation(leader, evaluation)
    assert result.missing_clients == [1] and not result.is_partial and not evaluation.is_outdated(result)
    leader.run.apply_command(result, b"")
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
    leader.run.apply_command(commands.PauseRun(0), b"")
    leader.now = 2 * leader.run.settings.cluster.departure_timeout_s
    assert finish_evaluation(leader, evaluation) is None
    leader.run.apply_command(commands.PauseRun(None), b"")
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
    leader.run.apply_command(DEPARTURE, b"")
    assert evaluation.is_outdated(result)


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
    run.apply_command(result, b"")
    assert result.is_partial and run.early_stopping.best_step is None and not run.awaits_evaluation
    run.apply_command(commands.ContinueRun(b"id", 1, None, STEP_COUNT, 1.0, False), b"")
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


def send_other_labels():
    """Return the evaluation and its problems after every client has replied with another label shape."""
    leader, empty = Leader(depth=1), memoryview(b"")
    evaluation = Evaluation(7, leader.run, leader.run.latest_checkpoint, leader, leader.sessions)
    evaluation.handle_trainer_reply(trainer.EvaluationBegun(7, memoryview(leader.weights)))
    layout = replace(evaluation._layout, label=replace(evaluation._layout.label, shape=(7,)))
    reply = wire.ValidationReply(7, 0, 0, empty, empty, layout=layout)
    return evaluation, [evaluation.handle_client_reply(client, reply) for client in CLIENTS]


@pytest.mark.parametrize("sample_count", [0, 1])
def test_result_without_samples_names_a_cause(sample_count):
    result = commands.RecordEvaluation(0, sample_count, {}, [], list(CLIENTS))
    result = send_other_labels()[0].handle_trainer_reply(trainer.EvaluationFinished(7, result))
    assert "its validation samples have" in result.error if sample_count == 0 else not result.error


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a run has one layout")
def test_validation_labels_may_have_another_shape_than_training_labels():
    assert not any(send_other_labels()[1])
