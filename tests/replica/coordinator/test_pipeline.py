"""When the pipeline opens a window: the bound of `pipeline_depth`, pacing, and unreadable samples."""

import itertools
from unittest.mock import Mock

import numpy as np
import pytest

from gpsl.ledger import commands
from gpsl.ledger.commands import Allocation
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.step.pipeline import (
    MAX_PACING_DELAY_S,
    MAX_REVISION_S,
    MAX_UNANSWERED_WEIGHTS_BYTES,
    Pipeline,
)
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.seals import Seals
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.window_state import (
    WindowEvent,
    WindowState,
)
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.gateway_messages import UnreadableResult
from gpsl.sampling.draws import SLOT_DTYPE
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import PipelineSettings, RunSettings, TrainingSettings, WindowSchedule
from gpsl.transport.key_agreement import MaskingKey
from gpsl.transport.shared_buffer import Blob
from tests.simulations.cluster.model import FINGERPRINT, LAYOUT

CLIENTS = (0, 1)
STEP_COUNT = 40
DIGEST = bytes(32)
PREPARED = trainer.Prepared(b"run", FINGERPRINT, TensorSizes(0, 4, 4, 8), False, gradient_sizes=(1,))


class Leader:
    """A `Pipeline` and its environment. Every window is one step, with one sample of each client."""

    gateway_count = 1

    def __init__(self, depth, weights_bytes=4, slots=CLIENTS * STEP_COUNT):
        self.now, self.trainer_requests, self.weights = 0.0, [], bytes(weights_bytes)
        self.run = RunState(b"run", RunSettings(TrainingSettings(len(CLIENTS))), 1, None, None, b"run")
        for command in (
            commands.InitializeRun(
                FINGERPRINT, LAYOUT, PipelineSettings(1, depth), STEP_COUNT, 4, DIGEST, DIGEST
            ),
            commands.OpenEpoch(
                0, [Allocation(0, count, DIGEST) for count in np.bincount(slots).tolist()], b""
            ),
            commands.DrawBlock(0, 0, np.array(slots, SLOT_DTYPE).tobytes()),
        ):
            apply_run_command(self.run, command, b"")
        self.spans = Spans(self)
        self.sessions = Sessions(self, self.spans)
        self.ids = itertools.count(1)
        self.pipeline = Pipeline(self.ids, self.run, self, self.sessions, self.spans, PREPARED)

    def get_time(self):
        return self.now

    def read_blob(self, digest):
        return self.weights

    def send_to_trainer(self, request):
        self.trainer_requests.append(request)

    def send_to_gateway(self, gateway, command):
        self.last_gateway_command = command

    def advance_pipeline(self, elapsed_s=0.0):
        """Return the indices of the open windows."""
        self.now += elapsed_s
        self.pipeline.send_ready_requests()
        return list(self.pipeline.windows)

    def answer_forward(self, window, clients=CLIENTS):
        for client in clients:
            self.pipeline.windows[window].rows.add_rows(client, 0)

    def finish_window(self, window, schedule=None):
        """Return the window's commit, which is not yet applied."""
        self.answer_forward(window)
        self.pipeline.send_ready_requests()
        self.pipeline.handle_window_trained(trainer.WindowTrained(1, window))
        for client in CLIENTS:
            self.pipeline.windows[window].add_gradient(client, 0)
        if self.pipeline.windows[window].spec.trains_client:
            self.pipeline.windows[window].apply_event(WindowEvent.SEAL_MATCHED)
            self.pipeline.windows[window].apply_event(WindowEvent.KEY_REQUESTED)
            self.pipeline.windows[window].add_sum_key(DIGEST)
        self.pipeline.send_ready_requests()
        reply = trainer.WindowFinished(
            1, window, 0.0, Blob(DIGEST, self.weights), Blob(DIGEST, b""), schedule
        )
        commit = self.pipeline.finish_window(reply, self.run.list_planned_steps()[-1])
        self.spans.handle_barrier_passed(self.last_gateway_command.barrier_id)
        return commit


@pytest.mark.parametrize("depth", [1, 4])
def test_stuck_client_limits_the_open_windows_to_the_depth(depth):
    leader = Leader(depth)
    for _ in range(STEP_COUNT):
        windows = leader.advance_pipeline(elapsed_s=10)
        assert windows == list(range(depth))
        for window in windows:
            leader.answer_forward(window, [1])
    assert leader.pipeline.get_awaited_clients() == {0}
    assert [type(request) for request in leader.trainer_requests] == [trainer.Restore]

    commit = leader.finish_window(0)
    assert leader.advance_pipeline() == list(range(1, depth))
    apply_run_command(leader.run, commit, b"")
    assert leader.advance_pipeline() == list(range(1, depth + 1))


@pytest.fixture
def paced_leader(monkeypatch):
    """Four unanswered requests, or two windows, count for exactly the limit."""
    monkeypatch.setattr(
        "gpsl.replica.coordinator.step.pipeline.MIN_REQUEST_BYTES", MAX_UNANSWERED_WEIGHTS_BYTES // 4
    )
    leader = Leader(depth=8)
    assert leader.advance_pipeline() == [0, 1, 2]
    return leader


def test_only_changed_weights_count_for_pacing():
    leader = Leader(depth=3, weights_bytes=MAX_UNANSWERED_WEIGHTS_BYTES)
    assert leader.advance_pipeline() == [0]
    leader.answer_forward(0)
    assert leader.advance_pipeline() == [0, 1, 2]


def test_schedule_change_applies_to_the_windows_that_are_not_planned():
    leader = Leader(depth=3)
    schedules = {0: WindowSchedule(2, 1), 3: WindowSchedule(3, 4, trains_client=False)}
    retained_counts = []
    for window in range(4):
        leader.advance_pipeline()
        commit = leader.finish_window(window, schedules.get(window))
        apply_run_command(leader.run, commit, b"")
        assert commit.step_count == [1, 1, 1, 2][window]
        retained_counts.append(len(leader.run.weights_digests))
    assert retained_counts == [2, 3, 1, 1]
    assert len(leader.run.planned_windows) == 4
    assert leader.advance_pipeline() == [4, 5, 6]  # The row store holds the rows of later windows.
    windows = leader.pipeline.windows.values()
    assert {(w.step_count, w.spec.weights_version, w.spec.trains_client) for w in windows} == {(3, 4, False)}


def test_replies_after_the_first_commit_open_a_paced_window_without_delay(paced_leader):
    apply_run_command(paced_leader.run, paced_leader.finish_window(0), b"")
    assert paced_leader.advance_pipeline() == [1, 2, 3]
    paced_leader.answer_forward(2, [0])
    assert paced_leader.advance_pipeline() == [1, 2, 3]
    paced_leader.answer_forward(3, [0])
    assert paced_leader.advance_pipeline() == [1, 2, 3, 4]


def test_without_replies_one_window_opens_per_pacing_delay(paced_leader):
    for window_count in range(3, 8):
        assert len(paced_leader.advance_pipeline(MAX_PACING_DELAY_S / 2)) == window_count
        assert len(paced_leader.advance_pipeline(MAX_PACING_DELAY_S / 2)) == window_count + 1
    assert len(paced_leader.advance_pipeline(MAX_PACING_DELAY_S)) == 8


@pytest.mark.parametrize("is_committed", [False, True])
def test_membership_change_voids_a_rescaling_that_no_window_has_used(is_committed):
    leader = Leader(depth=1)
    apply_run_command(leader.run, commands.RescaleGradients((-3,)), b"")
    if is_committed:
        leader.advance_pipeline()
        apply_run_command(leader.run, leader.finish_window(0), b"")
    apply_run_command(leader.run, commands.DropSamples(0, leader.run.step_count, [9], ""), b"")
    assert leader.run.gradient_exponents == ((-3,) if is_committed else ())


def test_unreadable_sample_costs_only_its_client_and_its_substitute():
    leader = Leader(depth=4)
    pipeline = leader.pipeline
    for window in leader.advance_pipeline():
        leader.answer_forward(window, [1] if window == 2 else CLIENTS)
    pipeline.suspend_windows(2)
    leader.advance_pipeline()
    apply_run_command(leader.run, commands.DropSamples(0, 0, [2], "", is_substituted=True), b"")
    pipeline.revise_windows()
    assert [index for index, window in pipeline.windows.items() if window.missing_clients] == [2]
    window = pipeline.windows[2]
    requests = [window.rows.get_request(client, needs_rows=True) for client in window.missing_clients]
    assert sum(len(request.positions) // 4 - request.first_row for request in requests) == 1
    assert [getattr(request, "window", None) for request in leader.trainer_requests] == [None, 0, 1]


def test_windows_before_a_pending_drop_commit_and_later_ones_do_not_train():
    leader = Leader(depth=4)
    for window in leader.advance_pipeline():
        leader.answer_forward(window)
    leader.pipeline.suspend_windows(2)
    for window in (0, 1):
        apply_run_command(leader.run, leader.finish_window(window), b"")
    assert leader.advance_pipeline() == [2, 3, 4, 5]
    trained = [request.window for request in leader.trainer_requests if type(request) is trainer.TrainWindow]
    assert trained == [0, 1]


def test_no_window_opens_between_the_commits_of_two_pending_drops():
    leader, proposer = Leader(depth=2, slots=CLIENTS * 3), Mock()
    changes = RowChanges(leader.run, proposer, Mock(pipeline=leader.pipeline), leader.get_time)
    leader.advance_pipeline()
    apply_run_command(leader.run, leader.finish_window(0), b"")
    pending_drops = []
    for client in CLIENTS:
        drop, callbacks = commands.DropSamples(client, 1, [1], "", is_substituted=True), []
        proposer.call_when_committed = callbacks.append
        changes.propose_change(drop, first_window=1)
        pending_drops.append((drop, callbacks))
    for drop, callbacks in pending_drops:
        apply_run_command(leader.run, drop, b"")
        for callback in callbacks:
            callback()
        assert leader.advance_pipeline() == [1]
    assert leader.pipeline.windows[1].selection.positions.tolist() == [2, 2]


def test_sample_that_is_unreadable_only_in_the_backward_pass_prevents_the_update():
    leader = Leader(depth=2)
    pipeline = leader.pipeline
    for window in leader.advance_pipeline():
        leader.answer_forward(window)
        leader.advance_pipeline()
        pipeline.handle_window_trained(trainer.WindowTrained(1, window))
    assert pipeline.windows[0].add_gradient(0, 0)
    apply_run_command(leader.run, commands.DropSamples(1, 0, [0], "", is_substituted=True), b"")
    pipeline.revise_windows()
    assert not pipeline.windows[0].add_gradient(1, 0)
    leader.advance_pipeline()
    assert [window.state for window in pipeline.windows.values()] == [WindowState.COLLECTING_ROWS] * 2
    assert type(leader.trainer_requests[-1]) is trainer.Restore and pipeline.training_pass == 2
    assert trainer.ApplyGradient not in map(type, leader.trainer_requests)


@pytest.mark.parametrize(("max_in_flight_bytes", "row_count"), [(2**20, 1), (3 * 2**12 + 2**10, 2)])
def test_trained_window_keeps_its_activations_if_the_arena_has_room(max_in_flight_bytes, row_count):
    leader = Leader(depth=1)
    leader.run.settings = RunSettings(TrainingSettings(len(CLIENTS), max_in_flight_bytes=max_in_flight_bytes))
    leader.advance_pipeline()
    leader.answer_forward(0)
    leader.advance_pipeline()
    leader.pipeline.handle_window_trained(trainer.WindowTrained(1, 0))
    departures = [commands.Departure(0, "no_contact", 0, 0, True)]
    apply_run_command(
        leader.run, commands.DepartClients(departures, commands.InvalidatedWindowRange(0, 1, 1)), b""
    )
    leader.pipeline.revise_windows()
    window = leader.pipeline.windows[0]
    assert (window.state, window.missing_clients, leader.pipeline.training_pass) == (
        WindowState.COLLECTING_ROWS,
        {1},
        2,
    )
    assert len(CLIENTS) - window.rows.get_request(1, needs_rows=True).first_row == row_count


def test_no_sum_is_readable_before_its_seal_commits_or_before_that_of_an_earlier_window():
    leader = Leader(depth=3, slots=[2, 3, 1, 2, 0, 1])
    pipeline = leader.pipeline
    for window in leader.advance_pipeline():
        leader.answer_forward(window, range(4))
        leader.advance_pipeline()
        pipeline.handle_window_trained(trainer.WindowTrained(1, window))
    callbacks, requests = [], []
    proposer = Mock(
        propose=lambda seal: apply_run_command(leader.run, seal, b""), call_when_committed=callbacks.append
    )
    seals = Seals(leader.run, proposer, leader.sessions)
    leader.sessions.send_request = lambda client, request: requests.append((client, request.window))
    for client in range(4):
        leader.sessions.open_session(client, 0)
        leader.sessions.record_masking_key(client, MaskingKey(DIGEST, b""))
    for client in range(4):
        assert not leader.run.sealed_windows
        for window in pipeline.windows.values():
            window.add_gradient(client, 0)
        seals.advance_windows(pipeline, may_seal=True)
    assert len(leader.run.sealed_windows) == 3 and not requests
    for callback in callbacks:
        callback()
    for window, key_holder in enumerate([2, 1, 0]):
        leader.advance_pipeline()
        seals.advance_windows(pipeline, may_seal=True)
        assert requests[window:] == [(key_holder, window)] and pipeline.get_awaited_clients() == {key_holder}
        assert list(map(type, leader.trainer_requests)).count(trainer.ApplyGradient) == window
        assert seals.add_key(key_holder, wire.SumKey(1, window, DIGEST), pipeline)


def test_departed_client_is_not_awaited_for_an_empty_request():
    leader = Leader(depth=1, slots=[0, 1, 1, 1])
    leader.advance_pipeline()
    departure = commands.Departure(0, "no_contact", 0, 0, True)
    for command, awaited_clients in [
        (commands.DropSamples(0, 0, [0], "", is_substituted=True), {0, 1}),
        (commands.DepartClients([departure], commands.InvalidatedWindowRange(0, 1, 1)), {1}),
    ]:
        apply_run_command(leader.run, command, b"")
        leader.pipeline.revise_windows()
        assert leader.pipeline.get_awaited_clients() == awaited_clients


def test_unchanged_weights_reach_each_gateway_and_the_trainer_once():
    leader, batches = Leader(depth=4), []
    leader.sessions.open_session(0, 0)
    leader.send_to_gateway = lambda _, batch: batches.append(batch)
    for window in leader.advance_pipeline():
        leader.answer_forward(window)
    leader.advance_pipeline()
    for requests in (batches, leader.trainer_requests[1:]):
        assert [request.weights for request in requests] == [leader.weights, None, None, None]


def test_slow_revision_leaves_the_later_windows_to_the_next_attempt():
    leader = Leader(depth=10)
    pipeline, select_samples = leader.pipeline, leader.pipeline._select_samples
    leader.advance_pipeline()

    def select_slowly(step_count, plan):
        leader.now += 0.4 * MAX_REVISION_S
        return select_samples(step_count, plan)

    pipeline._select_samples = select_slowly
    departure = commands.Departure(0, "operator", 0, STEP_COUNT, False)
    apply_run_command(
        leader.run, commands.DepartClients([departure], commands.InvalidatedWindowRange(0, 10, 1)), b""
    )
    pipeline.revise_windows()
    assert leader.advance_pipeline() == [0, 1, 2] and leader.now < 2 * MAX_REVISION_S


@pytest.mark.parametrize("is_used", [False, True])
def test_queued_error_drops_no_sample_that_a_repeated_request_has_used(is_used):
    leader, changes = Leader(depth=1), Mock(is_idle=False, submit_change=lambda action: action())
    changes.seals.is_exposed.return_value = False
    reports = SampleReports(leader.run, Mock(), changes, Mock())
    leader.advance_pipeline()
    reports.handle_unreadable_samples(leader.pipeline, UnreadableResult(0, 1, 0, [0], "", 0), 0.0)
    if is_used:
        apply_run_command(leader.run, leader.finish_window(0), b"")
    changes.is_idle = True
    reports.process_errors()
    assert changes.propose_change.called != is_used


@pytest.mark.parametrize("is_dropped", [False, True])
def test_repeated_error_drops_no_sample_twice(is_dropped):
    leader, changes = Leader(depth=1), Mock(is_idle=True, submit_change=lambda action: action())
    changes.seals.is_exposed.return_value = False
    reports = SampleReports(leader.run, Mock(), changes, Mock())
    leader.advance_pipeline()
    reports.handle_unreadable_samples(leader.pipeline, UnreadableResult(0, 1, 0, [0], "", 0), 0.0)
    if is_dropped:
        apply_run_command(leader.run, commands.DropSamples(0, 0, [0], "", is_substituted=True), b"")
    assert reports.errors and leader.pipeline.windows[0].needs_sample(0, 0)  # It is not revised yet.
    reports.process_errors()
    assert changes.propose_change.called != is_dropped and not reports.errors


def test_report_that_awaits_an_evaluation_postpones_no_timeout(monkeypatch):
    leader, changes, membership = Leader(depth=2), Mock(), Mock()
    changes.seals.is_exposed.return_value = False
    reports = SampleReports(leader.run, membership, changes, Mock())
    leader.advance_pipeline()
    monkeypatch.setattr(RunState, "is_evaluation_due", lambda _, completed_steps: completed_steps > 0)
    reports.handle_unreadable_samples(leader.pipeline, UnreadableResult(0, 1, 1, [0], "", 0), 0.0)
    assert reports.awaits_evaluation and not (reports.errors or membership.timers.record_progress.called)
