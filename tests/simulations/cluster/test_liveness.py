"""One fault of the leader at a time, which nothing but the cluster itself ends. Settings are the defaults."""

import itertools
import logging
from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.ledger.transitions import progress
from gpsl.ledger.transitions.checkpoints import expire_checkpoints
from gpsl.replica.coordinator.health.processes import RESTART_DELAY_S
from gpsl.replica.coordinator.operator.read_barrier import ReadBarrier
from gpsl.replica.messages.trainer_messages import BeginEvaluation
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from gpsl.storage.blobs import BlobError
from gpsl.transport.silence import RESTART_TIMEOUT_S
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.trainer import HashTrainer
from tests.simulations.consensus.checker import SafetyViolation

FAULT_WINDOW = 5
TAKEOVER_TIMEOUT_S = 15
SCENARIO = replace(
    draw_scenario(0),
    replica_count=3,
    sample_counts=[60, 60, 60, 60],
    initial_client_count=4,
    failing_clients=[],
    unreadable_samples=[],
    runs=[RunSettings(TrainingSettings(batch_size=4, automatic_schedule=True))],
    has_validation=False,
    max_client_delay=0.1,
    fault_duration=400.0,
)


@pytest.fixture(autouse=True)
def disable_logging():
    logging.disable()
    yield
    logging.disable(logging.NOTSET)


def run_with_fault(inject_fault, healing_time=0.0, seed=1, scenario=SCENARIO):
    """Return the longest commit gap and the number of elections since the fault. The run must finish."""
    term_counts = []

    class SingleFaultInjector:
        def __init__(self, simulation):
            self._simulation, self._cluster = simulation, simulation.cluster

        def handle_proposal(self, payload):
            command = commands.decode_record(payload).command
            if (
                isinstance(command, commands.CommitWindow)
                and command.window == FAULT_WINDOW
                and not term_counts
            ):
                self._cluster.scheduler.schedule(0.0, self._inject_fault)

        def clear_faults(self):
            self._cluster.scheduler.run_for(healing_time)

        def _inject_fault(self):
            term_counts.append(len(self._cluster.checker.leader_names))
            inject_fault(self._simulation, self._cluster.get_leader())

    simulation = run_scenario(seed, scenario, SingleFaultInjector)
    checker = simulation.cluster.checker
    records = [commands.decode_record(entry.payload) for entry in checker.committed_entries if entry.payload]
    assert not any(isinstance(record.command, commands.DepartClients) for record in records)
    assert not any(node.process.application.coordinator.health.problem for node in simulation.cluster.members)
    times = [record.time for record in records if isinstance(record.command, commands.CommitWindow)]
    return max(b - a for a, b in itertools.pairwise(times)), len(checker.leader_names) - term_counts[0]


def cut_links(simulation, pairs, duration):
    for client, replica in pairs:
        simulation.clients[client].cut_link(replica)
        simulation.cluster.scheduler.schedule(duration, simulation.clients[client].unreachable_replicas.clear)


@pytest.mark.parametrize("name", ["consensus", "coordinator", "trainer", "gateway-0", "gateway-1"])
def test_stopped_process_costs_one_election_and_is_restarted(name):
    gap_s, election_count = run_with_fault(
        lambda _, leader: leader.process.subprocesses[name].stop(), RESTART_TIMEOUT_S
    )
    assert gap_s < TAKEOVER_TIMEOUT_S and election_count == 1


def stop_gateways_before_reconnection(simulation, leader):
    """Neither the client's outage nor the gateways' stop alone reaches `departure_timeout_s`."""
    cut_links(simulation, [(0, replica) for replica in range(3)], 1.9)
    for gateway in leader.process.application.gateways:
        simulation.cluster.scheduler.schedule(1.9, gateway.process.stop)
        simulation.cluster.scheduler.schedule(4.5, gateway.process.resume)


def silence_running_gateways(_, leader):
    """The gateways use CPU time, but report no contact."""
    for gateway in leader.process.application.gateways:
        gateway.events.hold_for(20)


@pytest.mark.parametrize("inject_fault", [stop_gateways_before_reconnection, silence_running_gateways])
def test_unresponsive_gateway_times_out_no_client(inject_fault):
    cluster = ClusterSettings(departure_timeout_s=3, max_drop_fraction=1.0)
    scenario = replace(
        SCENARIO, runs=[RunSettings(TrainingSettings(batch_size=4, automatic_schedule=True), cluster)]
    )
    gap_s, election_count = run_with_fault(inject_fault, scenario=scenario)
    assert gap_s > 4 and election_count == 0


def test_long_step_causes_no_election():
    gap_s, election_count = run_with_fault(
        lambda _, leader: leader.process.application.trainer_requests.hold_for(50)
    )
    assert gap_s > 49 and election_count == 0


def test_hung_step_misses_its_deadline():
    gap_s, election_count = run_with_fault(
        lambda _, leader: leader.process.application.trainer_requests.hold_for(1e9), RESTART_DELAY_S
    )
    assert 60 < gap_s < 60 + TAKEOVER_TIMEOUT_S and election_count == 1


@pytest.mark.parametrize("clients", [[0, 1, 2, 3], [2]], ids=["all", "one"])
def test_leader_that_misses_clients_is_replaced(clients):
    gap_s, election_count = run_with_fault(
        lambda simulation, leader: cut_links(simulation, [(c, leader.replica_id) for c in clients], 1e9)
    )
    assert gap_s < TAKEOVER_TIMEOUT_S and election_count == 1


def test_connection_that_is_dead_only_towards_the_client_is_replaced():
    def discard_downloads(simulation, leader):
        simulation.clients[2].process.endpoints[leader.replica_id].remote.is_discarding = True

    gap_s, election_count = run_with_fault(discard_downloads)
    assert gap_s < 10 and election_count == 0


def test_connections_that_are_all_dead_only_towards_the_replicas_are_replaced():
    def discard_uploads(simulation, _):
        for endpoint in simulation.clients[2].process.endpoints.values():
            endpoint.is_discarding = True

    gap_s, election_count = run_with_fault(discard_uploads)
    assert gap_s < 10 and election_count == 0


@pytest.mark.parametrize("duration", [5, 25, 47, 100])
def test_outage_of_the_clients_causes_no_election(duration):
    pairs = list(itertools.product(range(4), range(3)))
    gap_s, election_count = run_with_fault(lambda simulation, _: cut_links(simulation, pairs, duration))
    assert gap_s > duration - 1 and election_count == 0


@pytest.mark.parametrize("seed", [1, 5, 6])
def test_leadership_does_not_circle_among_replicas_that_each_miss_a_client(seed):
    pairs = [(0, 0), (1, 1), (2, 2)]
    _, election_count = run_with_fault(lambda simulation, _: cut_links(simulation, pairs, 150), seed=seed)
    assert election_count <= 2


def test_end_of_the_training_hours_discards_windows_and_times_out_nobody():
    def cut_off_all_clients(simulation, _):
        pairs = list(itertools.product(range(4), range(3)))
        scheduler = simulation.cluster.scheduler
        scheduler.schedule(5 - scheduler.now, cut_links, simulation, pairs, 30)

    cluster = ClusterSettings(departure_timeout_s=6, training_hours="00:00:50-00:00:05", time_zone="UTC")
    scenario = replace(
        SCENARIO, runs=[RunSettings(TrainingSettings(batch_size=2, automatic_schedule=True), cluster)]
    )
    gap_s, election_count = run_with_fault(cut_off_all_clients, scenario=scenario)
    assert 44 < gap_s < 50 and election_count == 0


DELAYED_REQUEST_COUNT = 60


@pytest.mark.parametrize("is_spared", [True, False])
def test_delayed_evaluation_keeps_its_checkpoint_or_costs_no_election(monkeypatch, is_spared):
    """`keep_checkpoints = 1` spares it, since it may turn out the best. Another command may release it."""
    if not is_spared:
        monkeypatch.setattr(progress, "expire_checkpoints", lambda run, _: expire_checkpoints(run, None))
    handle_request, delayed_requests, is_readable = HashTrainer.handle_request, [], None
    later_request_count = 0

    def delay_first_evaluation(trainer, request):
        nonlocal is_readable, later_request_count
        if isinstance(request, BeginEvaluation) and not delayed_requests:
            delayed_requests.append(request)
            return
        handle_request(trainer, request)
        if delayed_requests and is_readable is None:
            later_request_count += 1
            try:
                trainer._read_blob(delayed_requests[0].state_digest)
            except BlobError:
                is_readable = False
            if is_readable is False or later_request_count == DELAYED_REQUEST_COUNT:
                is_readable = is_readable is None
                handle_request(trainer, delayed_requests[0])

    monkeypatch.setattr(HashTrainer, "handle_request", delay_first_evaluation)
    training = TrainingSettings(
        batch_size=2, checkpoint_interval_steps=3, keep_checkpoints=1, trial=False, automatic_schedule=True
    )
    scenario = replace(SCENARIO, runs=[RunSettings(training)], has_validation=True)
    _, election_count = run_with_fault(lambda *_: None, scenario=scenario)
    assert is_readable is is_spared and election_count == 0


def test_unconfirmed_read_of_a_deposed_leader_is_detected(monkeypatch):
    monkeypatch.setattr(ReadBarrier, "call_when_confirmed", lambda self, callback: callback())
    monkeypatch.setattr("gpsl.replica.coordinator.health.processes.SUSPICION_TIMEOUT_S", RESTART_TIMEOUT_S)
    with pytest.raises(SafetyViolation, match="stale read"):
        run_with_fault(lambda _, leader: leader.process.consensus.stop())
