"""A membership event while an epoch opens makes no other client load its dataset again."""

from collections import defaultdict

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from tests.simulations.cluster.test_epoch_membership import SAMPLE_COUNTS, run_with_triggers
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.worker import HashWorker


def match_last_window():
    step_counts = []

    def is_last_window(command):
        if isinstance(command, commands.CommitWindow):
            step_counts.append(command.step_count)
        return sum(step_counts) == sum(SAMPLE_COUNTS) // 16

    return is_last_window


@pytest.fixture
def request_ids(monkeypatch):
    """By client, the ids under which it has listed epoch 1. Each costs one `load_dataset` call."""
    take_inventory, ids = HashWorker.take_inventory, defaultdict(set)

    def record_request(worker, request):
        if request.epoch == 1:
            ids[worker._index].add(request.request_id)
        return take_inventory(worker, request)

    monkeypatch.setattr(HashWorker, "take_inventory", record_request)
    return ids


def test_departures_and_returns_during_the_round_repeat_only_their_own_inventory(request_ids):
    def leave_and_return(faults, clients):
        clients[0].process.load_datasets(10, 2.0)
        for delay_s in (1.0, 6.0, 11.0):
            faults._scheduler.schedule(delay_s, faults._announce_departure, clients[2], 0.5)

    coverage = run_with_triggers((match_last_window(), leave_and_return)).coverage
    assert coverage["entries: DepartClients"] == coverage["entries: ReadmitClient"] == 3
    assert [len(request_ids[client]) for client in range(3)] == [1, 1, 4]


def test_pause_during_the_round_repeats_every_inventory(request_ids):
    def pause_run(faults, clients):
        clients[0].process.load_datasets(5, 2.0)
        faults._scheduler.schedule(3.0, faults._simulation.operator.submit_request, api.PauseRun())

    coverage = run_with_triggers((match_last_window(), pause_run)).coverage
    assert len(request_ids[1]) == 2 and not coverage["entries: DepartClients"]


def test_client_that_restarts_between_two_rounds_reports_its_new_data(request_ids):
    def restart_with_more_samples(faults, clients):
        clients[1].mark_disturbed()
        clients[1].kill(resets_connections=True)
        clients[1].sample_count += 16
        clients[1].start()
        faults._announce_departure(clients[2], 0.5)

    def delay_round(faults, clients):
        clients[0].process.load_datasets(5, 2.0)
        faults._scheduler.schedule(2.0, restart_with_more_samples, faults, clients)

    simulation = run_with_triggers((match_last_window(), delay_round))
    assert simulation.history.run.reference.step_count == 2 * sum(SAMPLE_COUNTS) // 16 + 1
    assert simulation.coverage["entries: DepartClients"] == 1  # Only the announced one.
