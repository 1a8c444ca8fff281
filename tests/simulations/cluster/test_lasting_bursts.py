"""A burst of unreadable samples that outlasts the timeout costs a frozen run only those samples."""

from dataclasses import replace

import pytest

from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.settings import ClusterSettings, RunSettings
from tests.simulations.cluster.prefetch import finish_client_layers
from tests.simulations.cluster.row_store import build_store_scenario
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [60, 40, 40]
UNREADABLE_SAMPLES = [(2, index) for index in range(30, 40)]


@pytest.mark.parametrize("seed", range(6))
def test_lasting_burst_times_out_no_client(monkeypatch, seed):
    build_part, failures = HashWorker._build_part, []

    def build_part_or_fail(worker, request, ranks):
        if worker._index == 2 and not request.accepts_bursts:  # Its one chunk has all of those samples.
            failures.append(request.request_id)
            return wire.RowFailure(request.request_id, "LookupError", len(UNREADABLE_SAMPLES))
        return build_part(worker, request, ranks)

    monkeypatch.setattr(HashWorker, "_build_part", build_part_or_fail)
    options = {
        "seed": seed,
        "store_bytes": 10**6 * (seed % 2),
        "epochs": 2,
        "block_rows": (1, 2, 16)[seed % 3],
    }
    run = run_with_burst(3.0, 0.5, fault_duration=16.0, **options).history.run
    assert failures and not run.ever_departed_clients
    assert run.reference.step_count == -(-2 * (sum(SAMPLE_COUNTS) - len(UNREADABLE_SAMPLES)) // 4)


def report_bursts(monkeypatch):
    """Client 2 reports a burst for a chunk with an unreadable sample, if it has more than one such sample."""
    build_part = HashWorker._build_part

    def build_part_or_fail(worker, request, ranks):
        part, count = build_part(worker, request, ranks), len(worker._client.unreadable_indices)
        if part.unreadable_rows and count > 1 and not request.accepts_bursts:
            return wire.RowFailure(request.request_id, "LookupError", count)
        return part

    monkeypatch.setattr(HashWorker, "_build_part", build_part_or_fail)


def run_with_burst(
    timeout_s,
    max_drop_fraction,
    on_tick=None,
    seed=0,
    store_bytes=10**6,
    epochs=1,
    block_rows=2,
    fault_duration=100.0,
):
    """Call `on_tick` with the simulation each second."""

    class Injector(NoFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._corrupt_samples()
            for time in range(1, int(fault_duration)) if on_tick else ():
                self._scheduler.schedule(time, on_tick, simulation)

    scenario = build_store_scenario(seed, store_bytes, epochs=epochs)
    cluster = ClusterSettings(departure_timeout_s=timeout_s, max_drop_fraction=max_drop_fraction)
    scenario = replace(
        scenario,
        runs=[RunSettings(scenario.runs[0].training, cluster)],
        sample_counts=SAMPLE_COUNTS,
        initial_client_count=len(SAMPLE_COUNTS),
        unreadable_samples=UNREADABLE_SAMPLES,
        has_validation=False,
        fault_duration=fault_duration,
    )
    with finish_client_layers(block_rows):
        return run_scenario(seed, scenario, Injector)


def test_single_unreadable_sample_is_dropped_after_a_burst_that_the_guard_held(monkeypatch):
    report_bursts(monkeypatch)
    monkeypatch.setattr(Simulation, "_handle_status", lambda self, status: setattr(self, "_status", status))

    def restore_samples(simulation):
        if (status := simulation._status) and status.leader and status.leader.guarded_loss:
            simulation.clients[2].unreadable_indices &= {30}

    simulation = run_with_burst(3.0, 0.05, restore_samples)
    assert simulation.clients[2].unreadable_indices == {30} and simulation.history.run.dropped_count == 1


@pytest.mark.parametrize("event", ["pause", "failover"])
def test_timeout_of_a_burst_continues_through_events_that_are_more_frequent(monkeypatch, event):
    report_bursts(monkeypatch)

    def interrupt_run(simulation):
        if simulation.cluster.scheduler.now % 12 == 0 and not simulation.history.run.is_finished:
            if event == "pause":
                simulation.operator.submit_request(api.PauseRun(None))
            elif leader := simulation.cluster.get_leader():
                leader.crash_and_restart()

    simulation = run_with_burst(15.0, 0.5, interrupt_run)
    assert simulation.history.run.dropped_count == len(UNREADABLE_SAMPLES)
    assert simulation.cluster.scheduler.now < 90


@pytest.mark.parametrize("cause", ["burst", "second process"])
def test_accept_loss_ends_the_retries_of_unreadable_samples(monkeypatch, cause):
    if cause == "burst":
        report_bursts(monkeypatch)
    else:
        monkeypatch.setattr(SessionArbiter, "confirm_unreadable_samples", lambda *_: False)
    losses = []

    def accept_loss(status):
        if status.leader and (loss := status.leader.guarded_loss or status.leader.optional_loss):
            losses.append(loss)
            return api.AcceptLoss(loss)

    run = run_with_burst(86_400.0, 0.05, poll_status(accept_loss), fault_duration=300.0).history.run
    assert run.dropped_count == len(UNREADABLE_SAMPLES) and not run.ever_departed_clients
    assert list(losses[0].retried_sample_counts) == ["2"] and not losses[0].unreadable_clients


@pytest.mark.parametrize("seed", range(4))
def test_accepted_burst_needs_no_acceptance_after_a_failover_in_a_later_epoch(monkeypatch, seed):
    report_bursts(monkeypatch)
    crash_times = []

    def accept_loss(status):
        if status.leader and (loss := status.leader.guarded_loss or status.leader.optional_loss):
            return api.AcceptLoss(loss)

    def on_tick(simulation):
        leader = simulation.cluster.get_leader()
        if crash_times or not (leader and simulation.history.run):
            return
        if simulation.history.run.reference.step_count < sum(SAMPLE_COUNTS) // 4 + 2:
            poll_status(accept_loss)(simulation)
        else:
            crash_times.append(simulation.cluster.scheduler.now)
            leader.crash_and_restart()

    options = {"seed": seed, "store_bytes": 10**6 * (seed % 2), "epochs": 8, "fault_duration": 300.0}
    simulation = run_with_burst(86_400.0, 0.05, on_tick, **options)
    assert crash_times and simulation.cluster.scheduler.now < crash_times[0] + 120
    assert simulation.history.run.dropped_count == 8 * len(UNREADABLE_SAMPLES)


def poll_status(build_request):
    """Return an `on_tick` that submits the request, if any, that `build_request` returns for the status."""

    def on_tick(simulation):
        def handle_status(status):
            if request := build_request(status):
                simulation.operator.submit_request(request)

        if simulation.operator.is_idle:
            simulation.operator.submit_request(api.GetStatus(), handle_status)

    return on_tick
