"""Every client that is present enters an epoch, and every reported sample is used or dropped on record."""

import itertools
from dataclasses import replace

import pytest

from gpsl.ledger import commands
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.simulation import run_scenario
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging  # noqa: F401
from tests.simulations.cluster.worker import HashWorker

SAMPLE_COUNTS = [200, 200, 16]


def run_with_triggers(*triggers, epochs=2, timeout_s=12.0):
    """Each trigger is a predicate on a proposed command and a fault. They fire once each, in order."""
    pending = list(triggers)

    class TriggerInjector(ClusterFaultInjector):
        def __init__(self, simulation):
            super().__init__(simulation)
            self._is_active = False

        def handle_proposal(self, payload):
            if pending and pending[0][0](commands.decode_record(payload).command):
                self._scheduler.schedule(0.0, pending.pop(0)[1], self, self._simulation.clients)

    settings = RunSettings(
        TrainingSettings(16, epochs, window_steps=1), ClusterSettings(departure_timeout_s=timeout_s)
    )
    scenario = replace(SCENARIO, sample_counts=SAMPLE_COUNTS, runs=[settings], max_return_fraction=0.1)
    simulation = run_scenario(1, scenario, TriggerInjector)
    assert not pending
    return simulation


def match_command(kind, **fields):
    return lambda command: (
        isinstance(command, kind) and all(getattr(command, k) == v for k, v in fields.items())
    )


def list_dropped_counts(simulation):
    status = simulation.cluster.get_leader().process.application.coordinator.get_status().run
    return [loss.dropped_samples for loss in status.epoch_losses]


def isolate_leader(faults):
    network, leader_id = faults._cluster.network, faults._cluster.get_leader().replica_id
    network.partition({leader_id}, {node.replica_id for node in faults._cluster.nodes} - {leader_id})
    faults._scheduler.schedule(3.0, network.blocked_links.clear)


def test_outage_below_the_departure_timeout_changes_no_batch_by_default():
    simulation = run_with_triggers(
        (
            match_command(commands.CommitWindow),
            lambda faults, clients: faults._pause_client(clients[2], 200.0),
        ),
        epochs=1,
        timeout_s=ClusterSettings().departure_timeout_s,
    )
    assert simulation.coverage["runs compared with iterate_batches"]


def test_new_leader_awaits_a_departed_client_that_is_back():
    def fail_over_before_client_rejoins(faults, clients):
        faults._scheduler.schedule(0.3, isolate_leader, faults)
        faults._scheduler.schedule(8.0, clients[2].start)

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        (match_command(commands.DepartClients), fail_over_before_client_rejoins),
    )
    assert list_dropped_counts(simulation)[1] == 0


def test_client_that_has_left_delays_no_epoch():
    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        epochs=3,
        timeout_s=120.0,
    )
    assert commands.decode_record(simulation.history.run.link_entries[-1].payload).time < 120.0


@pytest.mark.parametrize("has_failover", [False, True])
def test_list_that_shrinks_before_the_first_epoch_is_a_guarded_loss(has_failover):
    def shrink_list(faults, client):
        client.mark_disturbed()
        client.kill(resets_connections=True)
        client.sample_count = 50
        faults._scheduler.schedule(1.0, client.start)
        if has_failover:
            isolate_leader(faults)

    simulation = run_with_triggers(
        (match_command(commands.StartRun), lambda faults, clients: faults._pause_client(clients[2], 9.0)),
        (
            lambda command: isinstance(command, commands.RecordHoldings) and 0 in command.sample_counts,
            lambda faults, clients: faults._scheduler.schedule(1.0, shrink_list, faults, clients[0]),
        ),
        epochs=1,
    )
    assert simulation.coverage["entries: AcceptLoss"] and list_dropped_counts(simulation) == [150]


@pytest.mark.parametrize(("sample_count", "is_admitted"), [(16, True), (0, False)])
def test_client_that_has_missed_the_opening_enters_the_epoch(sample_count, is_admitted):
    def restart_client(faults, clients):
        faults._pause_client(clients[0], 3.0)
        clients[2].sample_count = sample_count
        clients[2].start()

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        (match_command(commands.DrawBlock, epoch=1), restart_client),
    )
    assert simulation.coverage["entries: AdmitClient"] == is_admitted
    assert list_dropped_counts(simulation)[1] == 16 - sample_count


@pytest.mark.parametrize(("sample_count", "is_admitted"), [(180, True), (179, False), (50, False)])
def test_shortened_list_is_admitted_only_within_the_drop_guard(sample_count, is_admitted):
    """Client 1 had 200 samples, and `max_drop_fraction` allows a loss of 20 of the pool's 416."""

    def restart_with_shorter_list(faults, clients):
        faults._pause_client(clients[0], 3.0)
        clients[1].sample_count = sample_count
        clients[1].start()

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[1], 1000.0)),
        (match_command(commands.DrawBlock, epoch=1), restart_with_shorter_list),
    )
    assert sample_count in simulation.clients[1].saved_sample_counts
    assert simulation.coverage["entries: AdmitClient"] == is_admitted
    assert list_dropped_counts(simulation)[1] == (20 if is_admitted else 200)


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_new_leader_waits_a_whole_timeout_only_for_a_client_that_has_reconnected(
    has_reconnected, monkeypatch
):
    def hold_epoch(faults, clients):
        faults._pause_client(clients[0], 16.0)
        if has_reconnected:
            faults._scheduler.schedule(1.0, clients[2].start)
            faults._scheduler.schedule(14.0, faults._pause_client, clients[2], 90.0)
        faults._scheduler.schedule(14.0, isolate_leader, faults)

    monkeypatch.setattr(Membership, "offer_return", lambda *_: None)
    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        (match_command(commands.DepartClients), hold_epoch),
        timeout_s=120.0,
    )
    end_time = commands.decode_record(simulation.history.run.link_entries[-1].payload).time
    assert (list_dropped_counts(simulation)[1] == 0, end_time > 90.0) == (has_reconnected,) * 2


def test_each_session_repeats_all_withdrawals_of_its_client(monkeypatch):
    def leave_briefly(faults, clients):
        faults._announce_departure(clients[2], 0.1)

    invalidated_ranges = []
    monkeypatch.setattr(
        HashWorker,
        "record_invalidated_range",
        lambda _, invalidated_range: invalidated_ranges.append(invalidated_range),
    )
    run_with_triggers(
        *[(match_command(commands.DrawBlock, epoch=epoch), leave_briefly) for epoch in (0, 2)], epochs=5
    )
    assert len(set(invalidated_ranges[-2:])) == 2


def test_new_session_names_the_last_window_with_the_clients_samples(monkeypatch):
    def restart_client(_, clients):
        clients[2].kill(resets_connections=True)
        clients[2].start()

    reports = []
    monkeypatch.setattr(HashWorker, "record_past_use", lambda _, use: reports.append(use.last_uses))
    run_with_triggers((match_command(commands.DrawBlock, epoch=1), restart_client))
    assert [len(uses) for uses in reports] == [1] and reports[0][0].window


def test_client_whose_dataset_was_empty_enters_when_its_data_is_back():
    def restart_without_data(faults, clients):
        faults._pause_client(clients[0], 9.0)
        clients[2].sample_count = 0
        clients[2].start()
        faults._scheduler.schedule(3.0, setattr, clients[2], "sample_count", 16)

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        (match_command(commands.DrawBlock, epoch=1), restart_without_data),
    )
    assert 0 in simulation.clients[2].saved_sample_counts and list_dropped_counts(simulation)[1] == 0


def test_announcement_after_a_timeout_is_on_record():
    def kill_client(_, clients):
        clients[2].mark_disturbed(1000.0)
        clients[2].kill(resets_connections=True)

    def leave_run(faults, clients):
        clients[2].start()
        faults._announce_departure(clients[2], 1000.0)

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), kill_client),
        (match_command(commands.DepartClients), leave_run),
    )
    assert simulation.coverage["departures: no_contact"] == simulation.coverage["departures: announced"] == 1


def test_client_that_has_left_delays_only_one_epoch_after_a_continuation():
    def continue_run(faults, _):
        for request in (api.PauseRun(), api.ContinueRun(b"0", epochs=5)):
            faults._simulation.operator.submit_request(request)

    simulation = run_with_triggers(
        (match_command(commands.CommitWindow), lambda f, clients: f._announce_departure(clients[2], 1000.0)),
        (match_command(commands.DepartClients), continue_run),
        timeout_s=40.0,
    )
    times = [commands.decode_record(entry.payload).time for entry in simulation.history.run.link_entries]
    assert len(list_dropped_counts(simulation)) == 5
    assert sum(later - earlier > 10.0 for earlier, later in itertools.pairwise(times)) == 1
