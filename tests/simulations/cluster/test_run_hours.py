"""Every wait continues after the off hours, so it ends even if each period is shorter than the timeout."""

import dataclasses
import itertools
import math
import time
from unittest import mock

import pytest

from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.frozen_runs import freeze_client_half
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_evaluation_runs import FIELDS, list_commands
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.worker import HashWorker

PERIOD_S, CYCLE_S, CYCLE_COUNT, TIMEOUT_S = 8, 12, 40, 18.0
TRAINING = TrainingSettings(batch_size=16, epochs=2, window_steps=1)


def format_hours(indices, lead_s=0):
    bounds = [(index * CYCLE_S - lead_s, index * CYCLE_S + PERIOD_S) for index in indices]
    return ", ".join("-".join(time.strftime("%H:%M:%S", time.gmtime(s)) for s in pair) for pair in bounds)


def run_with_hours(
    inject_fault=None, training=TRAINING, max_drop_fraction=1.0, is_evaluation=False, **fields
):
    """Call `inject_fault` with the injector and the last client once the first epoch opens."""
    pending_faults = [inject_fault] if inject_fault else []

    class Injector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def handle_proposal(self, payload):
            if pending_faults and isinstance(commands.decode_record(payload).command, commands.OpenEpoch):
                self._scheduler.schedule(0.0, pending_faults.pop(), self, self._simulation.clients[-1])

    cluster = ClusterSettings(
        departure_timeout_s=TIMEOUT_S,
        max_drop_fraction=max_drop_fraction,
        training_hours=format_hours(range(CYCLE_COUNT)),
        time_zone="UTC",
    )
    settings = RunSettings(training, cluster)
    runs = [settings.disable_training() if is_evaluation else settings]
    scenario = dataclasses.replace(
        SCENARIO, sample_counts=[40] * 4, runs=runs, fault_duration=200.0, **fields
    )
    return run_scenario(1, scenario, Injector)


def get_departure_time(simulation):
    records = (
        commands.decode_record(e.payload) for e in simulation.cluster.checker.committed_entries if e.payload
    )
    return next(record.time for record in records if isinstance(record.command, commands.DepartClients))


def fail_permanently(client):
    client.mark_disturbed(math.inf)
    client.has_failed_permanently = True


def kill_client(_, client):
    fail_permanently(client)
    client.kill(resets_connections=False)


def hang_client(_, client):
    fail_permanently(client)
    client.defect = "hang"


def corrupt_gradients(_, client):
    fail_permanently(client)
    client.defect = "NaN gradient"


@pytest.mark.parametrize(
    ("inject_fault", "has_store"),
    [*itertools.product([kill_client, hang_client], [False, True]), (corrupt_gradients, False)],
)
def test_failed_client_departs_after_one_timeout_of_training_hours(inject_fault, has_store):
    if has_store:
        with freeze_client_half():
            training = TrainingSettings(batch_size=16, epochs=2, window_steps=1, max_prefetch_bytes=2**22)
            simulation = run_with_hours(inject_fault, training)
    else:
        simulation = run_with_hours(inject_fault)
    cycle_count, remainder_s = divmod(get_departure_time(simulation), CYCLE_S)
    assert TIMEOUT_S < cycle_count * PERIOD_S + remainder_s < 2 * TIMEOUT_S + 2 * PERIOD_S


def test_drop_guard_reports_the_failed_client():
    coverage = run_with_hours(kill_client, max_drop_fraction=0.05).coverage
    assert coverage["status replies with the drop guard"]


def test_epoch_opens_after_a_client_has_left():
    def leave_run(faults, client):
        faults._pause_client(client.simulation.clients[0], CYCLE_S)  # The epoch ends in a later period.
        faults._announce_departure(client, 0.0)
        fail_permanently(client)

    simulation = run_with_hours(leave_run)
    assert simulation.coverage["departures: announced"] == 1 and simulation.history.run.is_finished


def test_lasting_burst_of_unreadable_samples_is_dropped(monkeypatch):
    def corrupt_sample(_, client):
        client.unreadable_indices.add(20)

    monkeypatch.setattr(
        HashWorker,
        "_report_unreadable",
        lambda _, job, labels: wire.UnreadableSamples(job.request_key, [labels.index(None)], "OSError", 1),
    )
    training = TrainingSettings(batch_size=16, window_steps=1)
    simulation = run_with_hours(corrupt_sample, training, unreadable_samples=[(3, 20)])
    assert (
        simulation.coverage["entries: DropSamples"] == 1 and not simulation.coverage["entries: DepartClients"]
    )


def test_evaluation_covers_clients_that_are_online_in_different_periods(monkeypatch):
    run_validation, request_times = HashWorker.run_validation, []

    def record_request(worker, request):
        request_times.append(worker._client.simulation.cluster.scheduler.now)
        return run_validation(worker, request)

    monkeypatch.setattr(HashWorker, "run_validation", record_request)
    client_hours = "", "", *(format_hours(range(first, CYCLE_COUNT, 2), lead_s=3) for first in (1, 2))
    with mock.patch.object(Simulation, "_is_result_delivered", return_value=True):  # One is off by then.
        simulation = run_with_hours(is_evaluation=True, client_hours=client_hours, **FIELDS)
    (result,) = list_commands(simulation, commands.RecordEvaluation)
    assert [client.sample_count for client in result.clients] == [1, 2, 3]
    assert all(request_time % CYCLE_S < PERIOD_S + 0.5 for request_time in request_times)
