"""Substitution and returns under random faults, and what one event costs."""

from collections import Counter
from dataclasses import replace
from unittest.mock import patch

import pytest

from gpsl.ledger import commands
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster import model, planted_bugs
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.outages import draw_outage_scenario, run_with_outages
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.consensus.checker import SafetyViolation

EXPECTED_EVENTS = ["returns that keep the planned windows"]
SEAL_EVENTS = ["entries: UnsealWindows", "entries: DiscardSealedWindows"]
BATCH_SIZE, STEP_COUNT, PIPELINE_DEPTH = 8, 30, 6


@pytest.mark.parametrize(
    ("seed_count", "events"),
    [
        (4, EXPECTED_EVENTS),
        pytest.param(200, [*EXPECTED_EVENTS, *SEAL_EVENTS], marks=pytest.mark.slow),
    ],
)
def test_outages_break_no_promise(seed_count, events):
    coverage = sum((run_with_outages(seed).coverage for seed in range(seed_count)), Counter())
    for seed in range(seed_count, seed_count + 20):
        if not all(coverage[event] for event in events):
            coverage += run_with_outages(seed).coverage
    assert [event for event in events if not coverage[event]] == []


@pytest.mark.slow
@pytest.mark.parametrize(
    ("plant_bug", "message"),
    [
        (planted_bugs.unseal_windows_after_their_key, "two different complete sums"),
        (planted_bugs.keep_samples_of_discarded_windows, "two different complete sums"),
        (planted_bugs.ignore_sums_of_earlier_leaders, "two different complete sums"),
        (planted_bugs.hold_sealed_windows_without_a_timeout, "held without a fault"),
        (planted_bugs.keep_windows_beyond_the_return_limit, "returns with"),
    ],
)
def test_outages_detect_a_planted_bug(plant_bug, message):
    def run_seed(seed):
        """A bug may violate another invariant first. That seed must then pass without the bug."""
        try:
            with pytest.MonkeyPatch.context() as monkeypatch:
                plant_bug(monkeypatch)
                run_with_outages(seed)
        except SafetyViolation as violation:
            if message in str(violation):
                raise
            run_with_outages(seed)

    planted_bugs.assert_detection(run_seed, 300, SafetyViolation, message)


def run_with_event(inject_event, max_steps=STEP_COUNT, epochs=1, seed=1, **scenario_fields):
    """The event concerns the last client, which has an eighth of the pool."""

    class SingleEventInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def handle_proposal(self, payload):
            if getattr(commands.decode_record(payload).command, "window", None) == 3:
                self._scheduler.schedule(0.0, inject_event, self, self._simulation.clients[-1])

    training = TrainingSettings(
        BATCH_SIZE, epochs, 2, max_steps, window_steps=1, pipeline_depth=PIPELINE_DEPTH
    )
    cluster = ClusterSettings(departure_timeout_s=3.0, max_drop_fraction=0.5)
    scenario = replace(
        draw_outage_scenario(0),
        initial_client_count=4,
        failing_clients=[],
        unreadable_samples=[(3, index) for index in range(0, 300, 8)],
        runs=[RunSettings(training, cluster)],
        block_slots=2**16,
        max_return_fraction=0.1,
        **{"total_fraction_scale": 1.0, "sample_counts": [700, 700, 700, 300]} | scenario_fields,
    )
    return run_scenario(seed, scenario, SingleEventInjector)


@pytest.fixture
def use_one_gradient_magnitude(monkeypatch):
    """Gradients of one magnitude need new units, and so a new attempt, in the first window at most."""
    monkeypatch.setattr(model, "compute_gradient", lambda _, __, gradients: float(sum(map(bool, gradients))))


def count_uploaded_rows(simulation):
    return sum(replies.uploaded_row_count for replies in simulation.history.replies.values())


@pytest.mark.parametrize(
    ("inject_event", "entry"),
    [
        (lambda faults, _: faults._corrupt_samples(), "DropSamples"),
        (lambda faults, client: faults._announce_departure(client, 0.3), "ReadmitClient"),
    ],
    ids=["unreadable", "return"],
)
@pytest.mark.usefixtures("use_one_gradient_magnitude")
def test_event_wastes_only_the_rows_of_its_client(inject_event, entry, monkeypatch):
    undisturbed_count = count_uploaded_rows(run_with_event(lambda *_: None))
    simulation = run_with_event(inject_event)
    assert (
        simulation.coverage[f"entries: {entry}"] and not simulation.coverage["entries: DiscardSealedWindows"]
    )
    max_row_count = undisturbed_count + BATCH_SIZE * PIPELINE_DEPTH / 4
    assert count_uploaded_rows(simulation) <= max_row_count
    planted_bugs.discard_attempt_at_each_change(monkeypatch)
    assert count_uploaded_rows(run_with_event(inject_event)) > max_row_count


@pytest.mark.parametrize("gateway_offset", [0, 1], ids=["same gateway", "other gateway"])
def test_restarted_client_does_not_depart_while_its_previous_session_is_open(gateway_offset):
    def restart_without_reset(_, client):
        def open_connection_to_gateway(*arguments):
            with patch.object(replica, "gateways", [gateway]):
                return open_connection(*arguments)

        replica = client.simulation.cluster.get_leader().process.application
        run_leader = replica.coordinator.leadership.run_leader
        gateway = replica.gateways[run_leader.sessions.get_gateway(client.index) - gateway_offset]
        open_connection, replica.open_connection = replica.open_connection, open_connection_to_gateway
        record_conflict = run_leader.arbiter.record_conflict
        run_leader.arbiter.record_conflict = lambda index: (
            refused_clients.append(index),
            record_conflict(index),
        )
        client.mark_disturbed()
        client.kill(resets_connections=False)
        client.start()

    refused_clients = []
    simulation = run_with_event(restart_without_reset)
    assert set(refused_clients) == {3}
    assert not simulation.history.run.ever_departed_clients


def test_client_that_hangs_after_each_return_departs():
    def hang_on_every_request(_, client):
        def pause_process(*_):
            client.mark_disturbed(1.6)
            client.process.paused_until = client.simulation.cluster.scheduler.now + 1.6

        client.process.protocol._begin_forward = pause_process

    simulation = run_with_event(hang_on_every_request, max_steps=100)
    assert simulation.history.run.ever_departed_clients == {3}


def test_no_client_times_out_while_the_drop_of_its_sample_is_pending(monkeypatch):
    def check_timers(changes, pipeline):
        timeouts.append(changes._leader.membership.timers.find_timeouts(range(4), 2.0))
        changes._handle_commit(pipeline)

    def delay_first_drop(faults, _):
        def handle_commit_later(*arguments):
            monkeypatch.undo()
            faults._scheduler.schedule(6.0, check_timers, *arguments)

        faults._corrupt_samples()
        monkeypatch.setattr(RowChanges, "_handle_commit", handle_commit_later)

    timeouts = []
    simulation = run_with_event(delay_first_drop)
    assert simulation.coverage["entries: DropSamples"] and not simulation.history.run.ever_departed_clients
    assert timeouts == [{}]
