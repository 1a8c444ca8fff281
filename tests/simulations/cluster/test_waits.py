"""Waits for a client end, and name only the clients that owe something."""

import contextlib
from collections import Counter
from dataclasses import replace
from unittest.mock import Mock

import pytest

from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.prefetch.prefetcher import Prefetcher
from gpsl.replica.messages import store_messages
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings
from tests.simulations.cluster.frozen_runs import freeze_client_half
from tests.simulations.cluster.row_store import use_small_frozen_store
from tests.simulations.cluster.simulation import Simulation
from tests.simulations.cluster.test_liveness import SCENARIO, disable_logging, run_with_fault  # noqa: F401
from tests.simulations.cluster.test_run_hours import hang_client, kill_client
from tests.simulations.cluster.test_seals import HOLD_EVENT, kill_permanently, run_with_fault_at_seal
from tests.simulations.cluster.test_store_copies import PausedStore, get_replica, get_status
from tests.simulations.cluster.unreadable_samples import NoFaultInjector
from tests.simulations.cluster.worker import HashWorker

TIMEOUT_S = 18.0


def start_run(max_prefetch_bytes=0, max_drop_fraction=1.0, has_validation=False, **cluster_fields):
    """Return a simulation whose clients and run have started."""
    training = TrainingSettings(batch_size=4, window_steps=1, max_prefetch_bytes=max_prefetch_bytes)
    cluster = ClusterSettings(
        departure_timeout_s=TIMEOUT_S, max_drop_fraction=max_drop_fraction, **cluster_fields
    )
    scenario = replace(SCENARIO, runs=[RunSettings(training, cluster)], has_validation=has_validation)
    simulation = Simulation(1, scenario, NoFaultInjector)
    simulation.cluster.start()
    for client in simulation.clients:
        client.start()
    simulation._start_run(0)
    return simulation


@pytest.mark.parametrize("has_store", [False, True])
def test_dead_client_departs_although_the_run_pauses_more_often_than_its_timeout(has_store):
    with freeze_client_half() if has_store else contextlib.nullcontext():
        simulation = start_run(2**22 * has_store)
        scheduler = simulation.cluster.scheduler
        scheduler.run_until(lambda: simulation.coverage["entries: OpenEpoch"], 10.0, interval=0.001)
        kill_client(None, simulation.clients[-1])
        departure_counts = []
        for _ in range(4):
            scheduler.run_for(TIMEOUT_S / 2)
            departure_counts.append(simulation.coverage["departures: no_contact"])
            simulation.operator.submit_request(api.PauseRun())
            scheduler.run_for(TIMEOUT_S)
            simulation.operator.submit_request(api.ResumeRun())
    assert departure_counts == [0, 0, 1, 1]


def test_hung_client_departs_if_its_row_request_precedes_the_report_of_its_session(monkeypatch):
    handle_tick = Prefetcher.handle_tick

    def report_session_and_tick(prefetcher):
        prefetcher.handle_session_opened(3)
        handle_tick(prefetcher)

    monkeypatch.setattr(Prefetcher, "handle_tick", report_session_and_tick)
    with freeze_client_half():
        simulation = start_run()
        scheduler = simulation.cluster.scheduler
        scheduler.run_until(lambda: simulation.coverage["entries: OpenEpoch"], 10.0, interval=0.001)
        hang_client(None, simulation.clients[3])
        scheduler.run_until(
            lambda: simulation.coverage["entries: DepartClients"], 2 * TIMEOUT_S, interval=0.001
        )
    assert simulation.coverage["departures: no_progress"] == 1


@pytest.mark.parametrize("has_store", [False, True])
def test_status_of_a_run_with_a_store_says_that_trained_client_layers_need_all_clients(has_store):
    simulation = start_run(2**22 * has_store)
    cluster = simulation.cluster
    cluster.scheduler.run_until(lambda: simulation.coverage["entries: OpenEpoch"], 10.0, interval=0.001)
    simulation.clients[-1].mark_disturbed(1000.0)
    simulation.clients[-1].kill(resets_connections=True)
    cluster.scheduler.run_for(15.0)
    remedy = get_status(cluster.get_leader()).leader.remedy
    assert "accept-loss" in remedy and ("online together" in remedy) is has_store


def test_next_leader_knows_that_the_own_pass_of_a_client_has_blocked_it():
    simulation = start_run()
    cluster = simulation.cluster
    cluster.scheduler.run_until(lambda: simulation.coverage["entries: OpenEpoch"], 10.0, interval=0.001)
    kill_client(None, simulation.clients[3])
    leader = cluster.get_leader()
    get_replica(leader).coordinator.leadership.run_leader.membership.blocked_clients.add(3)
    cluster.scheduler.run_for(0.5)
    leader.kill()
    cluster.scheduler.run_for(5.0)
    assert get_replica(cluster.get_leader()).coordinator.leadership.run_leader.membership.blocked_clients == {
        3
    }


def test_single_replica_detects_a_connection_that_loses_only_uploads():
    def discard_uploads(simulation, _):
        simulation.clients[2].process.endpoints[0].is_discarding = True

    gap_s, _ = run_with_fault(discard_uploads, scenario=replace(SCENARIO, replica_count=1))
    assert gap_s < 10


@pytest.mark.parametrize("request_type", [api.ResumeRun, api.StopRun], ids=["training", "evaluation"])
def test_client_is_not_awaited_while_a_new_leader_fetches_its_rows(monkeypatch, request_type):
    with use_small_frozen_store(memory_bytes=0):
        store = PausedStore(0, has_validation=True)
        replica, delayed_events = get_replica(store.other), []
        handle_event = replica.handle_gateway_event

        def delay_blocks(gateway, event):
            if isinstance(event, store_messages.BlocksStored):
                delayed_events.append(event)
            else:
                handle_event(gateway, event)

        run = get_replica(store.leader).coordinator.state.run
        stored_clients = {str(client) for client in run.validation_uploads}
        monkeypatch.setattr(replica, "handle_gateway_event", delay_blocks)
        store.prevent_leadership(store.backup)
        store.prevent_leadership(store.leader)
        store.wait_until(lambda: store.cluster.get_leader() is store.other)
        store.send_request(request_type())
        store.scheduler.run_for(15.0)
        status = get_status(store.other).leader
    assert delayed_events and stored_clients and status.is_evaluating >= (request_type is api.StopRun)
    assert stored_clients.isdisjoint(entry.client for entry in status.awaited)


def test_replica_that_applies_its_removal_deletes_its_rows_without_a_message_from_a_peer():
    with use_small_frozen_store(memory_bytes=0):
        store = PausedStore(0)
        coordinator = get_replica(store.backup).coordinator
        for node in (store.leader, store.other):
            node.kill()
        store.scheduler.run_for(5.0)
        assert store.list_holders() == [store.backup]
        replicas = Mock(addresses={}, is_removed={store.backup.replica_id}.__contains__)
        coordinator.copier.handle_tick(None, replicas)
        assert not coordinator.store.streams


@pytest.mark.parametrize("is_back", [False, True])
def test_leader_that_is_elected_outside_the_hours_shows_the_hold_of_an_absent_client(is_back):
    simulation = start_run(max_drop_fraction=0.05, training_hours="00:00-00:00:40", time_zone="UTC")
    cluster, client = simulation.cluster, simulation.clients[-1]
    client.mark_disturbed(1000.0)
    client.kill(resets_connections=True)
    cluster.scheduler.run_for(45.0)
    leader = cluster.get_leader()
    assert get_status(leader).leader.guarded_loss
    leader.kill()
    if is_back:
        client.start()
    cluster.scheduler.run_for(10.0)
    loss = get_status(cluster.get_leader()).leader.guarded_loss
    assert loss == (None if is_back else api.GuardedLoss(absent_clients=[client.name]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the old leader knew of the shorter list")
def test_leader_that_is_elected_outside_the_hours_shows_the_hold_of_an_opening():
    simulation = start_run(training_hours="00:00-00:00:02", time_zone="UTC")
    cluster = simulation.cluster
    cluster.scheduler.run_for(1.8)
    leader = cluster.get_leader()
    loss = GuardedLoss("a shorter list", missing_sample_counts={0: 30})
    get_replica(leader).coordinator.leadership.run_leader.opener.guarded_loss = loss
    cluster.scheduler.run_for(5.0)
    if not get_status(leader).leader.guarded_loss:
        pytest.fail("the first leader shows no hold")
    leader.kill()
    cluster.scheduler.run_for(10.0)
    assert get_status(cluster.get_leader()).leader.guarded_loss


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the key may have reached the old leader")
def test_client_that_is_lost_together_with_the_leader_departs_without_an_operator(monkeypatch):
    assert not run_with_fault_at_seal(monkeypatch, kill_permanently, has_failover=True).coverage[HOLD_EVENT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replies are in the old leader's trainer")
def test_failover_keeps_the_replies_of_an_evaluation(monkeypatch):
    run_validation, requests = HashWorker.run_validation, Counter()

    def count_request(worker, request):
        requests[worker._index, request.first_row] += 1
        return run_validation(worker, request)

    monkeypatch.setattr(HashWorker, "run_validation", count_request)
    simulation = start_run(has_validation=True)
    cluster = simulation.cluster
    cluster.scheduler.run_until(lambda: simulation.coverage["entries: CommitWindow"], 10.0, interval=0.001)
    kill_client(None, simulation.clients[0])
    simulation.operator.submit_request(api.StopRun())
    cluster.scheduler.run_for(5.0)
    if set(requests.values()) != {1}:
        pytest.fail(f"the first evaluation has sent {requests}")
    cluster.get_leader().kill()
    cluster.scheduler.run_for(10.0)
    assert set(requests.values()) == {1}
