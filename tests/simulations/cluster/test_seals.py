"""What happens to a sealed window when its leader, its key holder or another of its clients fails."""

import math

import pytest

from gpsl.ledger.run_state import RunState
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.step.seals import Seals
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.sampling import build_sample_order
from tests.simulations.cluster import model
from tests.simulations.cluster.simulation import Simulation
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_outages import run_with_event
from tests.simulations.cluster.worker import HashWorker
from tests.simulations.consensus.checker import SafetyViolation

SEALED_WINDOW = 8
HOLD_EVENT = "status replies with a sealed window"


def run_with_fault_at_seal(monkeypatch, inject_fault, has_failover, inject_earlier_fault=None, **options):
    """Inject a fault into the key holder of `SEALED_WINDOW`: before its key, or with a failover after it."""
    injectors, method_name = [], "add_key" if has_failover else "_request_key"
    method = getattr(Seals, method_name)

    def call_with_fault(seals, client, *arguments):
        if injectors and (arguments[0].window if has_failover else arguments[1]) == SEALED_WINDOW:
            faults = injectors.pop()
            if has_failover:
                cluster = faults._cluster
                leader_ids = {cluster.get_leader().replica_id}
                cluster.network.partition(
                    leader_ids, {node.replica_id for node in cluster.nodes} - leader_ids
                )
                cluster.scheduler.schedule(6.0, cluster.network.blocked_links.clear)
            inject_fault(faults, faults._simulation.clients[client])
        return method(seals, client, *arguments)

    def enable_fault(faults, last_client):
        injectors.append(faults)
        if inject_earlier_fault:
            inject_earlier_fault(faults, last_client)

    monkeypatch.setattr(Seals, method_name, call_with_fault)
    simulation = run_with_event(enable_fault, **options)
    assert not injectors
    return simulation


def kill_permanently(_, client):
    client.has_failed_permanently = True
    client.mark_disturbed(math.inf)
    client.kill(resets_connections=False)


def test_key_holder_that_fails_before_its_key_departs_without_an_operator(monkeypatch):
    coverage = run_with_fault_at_seal(monkeypatch, kill_permanently, has_failover=False).coverage
    assert coverage["entries: UnsealWindows"] and coverage["departures: no_contact"]
    assert not coverage[HOLD_EVENT] and not coverage["entries: DiscardSealedWindows"]


def test_window_with_a_read_sum_and_a_lost_client_waits_for_the_operator(monkeypatch):
    coverage = run_with_fault_at_seal(monkeypatch, kill_permanently, has_failover=True).coverage
    assert coverage[HOLD_EVENT] and coverage["entries: DiscardSealedWindows"] == 1


def test_head_of_a_discarded_boundary_step_is_not_borrowed_again(monkeypatch):
    """A client that returned after the discard would give the epoch a second tail."""

    def kill_and_restart_departed_client(faults, client):
        kill_permanently(faults, client)
        faults._scheduler.schedule(1.0, faults._simulation.clients[-1].start)

    simulation = run_with_fault_at_seal(
        monkeypatch,
        kill_and_restart_departed_client,
        has_failover=True,
        inject_earlier_fault=lambda faults, client: faults._announce_departure(client, 1000.0),
        sample_counts=[20, 20, 20, 20],
        epochs=2,
    )
    assert simulation.coverage["discarded boundary steps"] == 1


def test_leaving_client_serves_the_sealed_window_before_it_departs(monkeypatch):
    def leave(faults, client):
        faults._announce_departure(client, 1.0)

    coverage = run_with_fault_at_seal(monkeypatch, leave, has_failover=True).coverage
    assert coverage["departures: announced"] and not coverage["entries: DiscardSealedWindows"]


@pytest.mark.parametrize("build_request", [lambda name: api.DropClients([name]), api.RevokeClient])
def test_operator_excludes_a_lost_client_without_waiting_for_its_sealed_window(monkeypatch, build_request):
    def kill_and_exclude(faults, client):
        kill_permanently(faults, client)
        faults._simulation.operator.submit_request(build_request(client.name))

    coverage = run_with_fault_at_seal(monkeypatch, kill_and_exclude, has_failover=True).coverage
    assert not coverage[HOLD_EVENT] and coverage["entries: DiscardSealedWindows"] == 1


def test_sealed_window_with_other_activations_waits_until_they_are_restored(monkeypatch):
    compute_activation, handle_status, reasons = model.compute_activation, Simulation._handle_status, []

    def change_activations(*_):
        def compute_other_activation(weight, window, *arguments):
            return compute_activation(weight, window, *arguments) + (window == SEALED_WINDOW and not reasons)

        monkeypatch.setattr(model, "compute_activation", compute_other_activation)

    def record_reason(simulation, status):
        if status.leader and status.leader.guarded_loss:
            reasons.append(status.leader.blocked_reason)
        else:
            handle_status(simulation, status)

    monkeypatch.setattr(Simulation, "_handle_status", record_reason)
    simulation = run_with_fault_at_seal(monkeypatch, change_activations, has_failover=True)
    assert "other activations or labels" in reasons[0]
    assert simulation.history.run.dropped_count == 0


def test_sealed_window_with_other_gradients_waits_until_they_are_restored(monkeypatch):
    compute_checksum, handle_status, reasons = (
        WindowBuffer.compute_gradient_checksum,
        Simulation._handle_status,
        [],
    )

    def change_gradients(*_):
        def compute_other_checksum(buffer, batch_size):
            buffer.activation_gradients[0] ^= not reasons
            return compute_checksum(buffer, batch_size)

        monkeypatch.setattr(WindowBuffer, "compute_gradient_checksum", compute_other_checksum)

    def record_reason(simulation, status):
        if status.leader and status.leader.guarded_loss:
            reasons.append(status.leader.blocked_reason)
        else:
            handle_status(simulation, status)

    monkeypatch.setattr(Simulation, "_handle_status", record_reason)
    simulation = run_with_fault_at_seal(monkeypatch, change_gradients, has_failover=True)
    assert "computes other gradients" in reasons[0]
    assert simulation.history.run.dropped_count == 0


@pytest.mark.parametrize("has_changed_task", [False, True])
def test_only_a_repetition_reports_a_changed_task_to_its_clients(monkeypatch, has_changed_task):
    run_backward, flags = HashWorker.run_backward, set()

    def record_flags(worker, job, gradient_parts):
        flags.add((bool(job.request.spec.sealed_attempt), job.request.spec.has_changed_task))
        return run_backward(worker, job, gradient_parts)

    monkeypatch.setattr(HashWorker, "run_backward", record_flags)
    if has_changed_task:
        monkeypatch.setattr(RunState, "has_changed_task_since", lambda *_: True)
    run_with_fault_at_seal(monkeypatch, lambda *_: None, has_failover=True)
    assert flags == {(False, False), (True, has_changed_task)}


def run_with_restored_samples(monkeypatch):
    """The key holder's samples are unreadable until a status names them. The operator accepts no loss."""
    handle_status = Simulation._handle_status

    def corrupt_samples(_, client):
        client.unreadable_indices = set(range(client.sample_count))

    def restore_samples(simulation, status):
        if status.leader and "is now unreadable" in status.leader.blocked_reason:
            simulation.coverage[HOLD_EVENT] += 1
            for client in simulation.clients:
                client.unreadable_indices.clear()
            simulation._check_sealed_loss(status.leader.blocked_reason.split("; training waits")[0])
        elif not (status.leader and status.leader.guarded_loss):
            handle_status(simulation, status)

    monkeypatch.setattr(Simulation, "_handle_status", restore_samples)
    return run_with_fault_at_seal(monkeypatch, corrupt_samples, has_failover=True)


def test_sealed_window_continues_when_its_sample_is_restored(monkeypatch):
    simulation = run_with_restored_samples(monkeypatch)
    assert simulation.coverage[HOLD_EVENT] and not simulation.coverage["entries: DiscardSealedWindows"]


def test_hold_that_outlasts_the_restoration_of_a_sample_is_a_safety_violation(monkeypatch):
    monkeypatch.setattr(SampleReports, "handle_tick", lambda *_: {})
    with pytest.raises(SafetyViolation, match=r"held without a fault: .* is now unreadable"):
        run_with_restored_samples(monkeypatch)


def test_status_gives_the_cause_of_a_sealed_window_beside_another_guarded_loss(monkeypatch):
    """The drop guard holds client 0's report before client 1 reports an unreadable sealed sample."""
    handle_status, statuses = Simulation._handle_status, []

    def forbid_drops(faults, _):
        faults._simulation.operator.submit_request(api.ChangeSettings({"max_drop_fraction": 0.0}))

    def corrupt_samples(faults, _):
        run = faults._cluster.get_leader().process.application.coordinator.leadership.proposer.proposed.run

        def find_sealed_indices(client):
            order = build_sample_order(
                client.sample_count, run.settings.training.get_order_seed(), 0, client.index
            )
            return {
                int(index)
                for clients, positions, *_ in run.select_sealed_samples()
                for index in order[positions[clients == client.index]]
            }

        first, second = faults._simulation.clients[:2]
        first.unreadable_indices = set(range(first.sample_count)) - find_sealed_indices(first)
        second.unreadable_indices = find_sealed_indices(second)
        second.mark_disturbed()
        second.kill(resets_connections=True)

    def record_status(simulation, status):
        if status.leader and (loss := status.leader.guarded_loss):
            statuses.append(status.leader)
            if not loss.sealed_attempt:
                simulation.clients[1].start()
                return
            simulation.clients[0].unreadable_indices.clear()
        handle_status(simulation, status)

    monkeypatch.setattr(Simulation, "_handle_status", record_status)
    simulation = run_with_fault_at_seal(
        monkeypatch, corrupt_samples, has_failover=True, inject_earlier_fault=forbid_drops
    )
    assert statuses[0].guarded_loss == api.GuardedLoss(unreadable_clients=["0"])
    status = next(leader for leader in statuses if leader.guarded_loss.sealed_attempt)
    assert status.guarded_loss.unreadable_clients == ["0"]
    assert "one is now unreadable" in status.blocked_reason
    assert simulation.coverage[HOLD_EVENT] and simulation.coverage["entries: DiscardSealedWindows"] == 1
