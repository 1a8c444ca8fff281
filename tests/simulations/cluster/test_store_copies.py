"""With all clients offline, the row store survives the documented procedures, and leaves no rows behind."""

import math
from dataclasses import replace
from random import Random

import msgspec
import pytest

from gpsl.cli.status import format_status
from gpsl.ledger.commands import VALIDATION_EPOCH
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.prefetch import copy_coverage, disk_monitor
from gpsl.replica.coordinator.prefetch.store_inventory import INVENTORY_DECODER
from gpsl.replica.messages import store_messages
from tests.consensus.replica_sets import build_addresses
from tests.simulations.cluster.replica_changes import ChangingFaultInjector
from tests.simulations.cluster.row_store import (
    StoreFaultInjector,
    build_store_scenario,
    check_stores_are_empty,
    use_small_frozen_store,
)
from tests.simulations.cluster.simulation import Simulation, run_scenario
from tests.simulations.cluster.test_row_store import SAMPLE_COUNTS, has_all_rows, stop_all_clients
from tests.simulations.cluster.unreadable_samples import NoFaultInjector

TIMEOUT_S = 120.0


class PausedStore:
    """A paused run of three replicas, two of which store the whole epoch. Every client is offline."""

    def __init__(self, seed, has_validation=False):
        scenario = replace(
            build_store_scenario(seed, 10**6, departure_timeout_s=10**4),
            sample_counts=SAMPLE_COUNTS,
            initial_client_count=len(SAMPLE_COUNTS),
            has_validation=has_validation,
            max_client_delay=0.01,
            replica_count=3,
        )
        self.simulation = simulation = Simulation(seed, scenario, NoFaultInjector)
        self.cluster, self.scheduler = simulation.cluster, simulation.cluster.scheduler
        self.cluster.start()
        for client in simulation.clients:
            client.start()
        simulation._start_run(0)
        self.wait_until(self.list_holders)
        if has_validation:
            self.wait_until(
                lambda: len(get_replica(self.list_holders()[0]).coordinator.state.run.validation_uploads) > 1
            )
        self.send_request(api.PauseRun())
        stop_all_clients(simulation)
        self.scheduler.run_for(5.0)
        self.wait_until(self.is_safe_to_restart)
        self.leader = self.cluster.get_leader()
        self.backup = self.cluster.nodes[self.get_prefetch_status().backup_id]
        (self.other,) = (node for node in self.cluster.nodes if node not in (self.leader, self.backup))
        assert set(self.list_holders()) == {self.leader, self.backup}

    def wait_until(self, condition):
        self.scheduler.run_until(condition, TIMEOUT_S, interval=0.05)
        assert condition()

    def send_request(self, request):
        replies = []
        self.simulation.operator.submit_request(request, replies.append)
        self.wait_until(lambda: replies)

    def list_holders(self):
        return [node for node in self.cluster.nodes if node.process and has_all_rows(get_replica(node))]

    def list_nonempty_nodes(self):
        replicas = {node: get_replica(node) for node in self.cluster.nodes if node.process}
        return [node for node, r in replicas.items() if r.row_disk.files or r.row_memory.files]

    def get_prefetch_status(self):
        status = (leader := self.cluster.get_leader()) and get_status(leader).leader
        return status and status.prefetch

    def is_safe_to_restart(self):
        statuses = [node.process and get_status(node) for node in self.cluster.members]
        is_healthy = all(s and s.role in ("leader", "follower") and not s.problem for s in statuses)
        prefetch = self.get_prefetch_status()
        return is_healthy and prefetch and prefetch.backup_id is not None and not prefetch.uncopied_bytes

    def prevent_leadership(self, node):
        health = get_replica(node).coordinator.health
        health.storage_problem = "it may not lead"
        self.scheduler.schedule(8.0, setattr, health, "storage_problem", "")

    def change_replicas(self, removed_nodes, added_count):
        addresses = self.cluster.replicas.addresses
        kept = [addresses[node.replica_id] for node in self.cluster.nodes if node not in removed_nodes]
        self.send_request(api.ChangeReplicas([*kept, *build_addresses("xyz"[:added_count])]))
        self.wait_until(lambda: self.cluster.replicas.version)
        for node in list(self.cluster.add_nodes()):
            node.start()

    def wait_for_change(self):
        self.wait_until(lambda: self.cluster.replicas.phase == "stable")


def get_replica(node):
    return node.process.application


def get_status(node):
    return get_replica(node).coordinator.get_status()


def stall_disk(node, duration_s):
    for gateway in get_replica(node).gateways:
        gateway.disk_jobs.hold_for(duration_s)


def restart_node(node):
    replica = get_replica(node)
    node.kill()
    replica.reset_connections()
    node.start()


def restart_workers(node):
    replica = get_replica(node)
    replica.reset_connections()
    replica._start_workers()
    replica.coordinator.handle_worker_restart()


@pytest.fixture
def store(request):
    with use_small_frozen_store(memory_bytes=0):
        yield PausedStore(getattr(request, "param", 0))


@pytest.mark.parametrize("store", range(4), indirect=True)
def test_status_allows_a_restart_only_while_two_replicas_have_the_rows(store):
    store.prevent_leadership(store.backup)
    stall_disk(store.backup, 20.0)
    restart_node(store.leader)
    for _ in range(6):
        store.wait_until(store.is_safe_to_restart)
        holders = store.list_holders()
        assert len(holders) >= 2
        restart_node(store.cluster.random.choice(holders))


@pytest.mark.parametrize(("roles", "is_lost"), [(["leader"], False), (["leader", "backup", "other"], True)])
def test_status_reports_a_lost_store(store, roles, is_lost):
    for role in roles:
        restart_node(getattr(store, role))
    store.scheduler.run_for(15.0)
    store.wait_until(store.is_safe_to_restart)
    text = "\n".join(format_status(dict.fromkeys(range(3), ""), {0: get_status(store.cluster.get_leader())}))
    assert ("rows were lost" in text, "is complete" in text) == (is_lost, not is_lost)


def test_former_leader_deletes_its_rows_once_two_others_have_them(store):
    store.prevent_leadership(store.backup)
    store.prevent_leadership(store.leader)
    store.wait_until(lambda: store.other in store.list_holders())
    store.wait_until(lambda: len(store.list_nonempty_nodes()) == 2)
    assert store.list_holders() == store.list_nonempty_nodes()


@pytest.mark.parametrize(
    ("roles", "added_count"),
    [
        (["backup"], 1),
        (["leader"], 1),
        (["leader", "backup"], 2),
        (["leader", "backup", "other"], 3),
        (["leader", "backup"], 0),
    ],
)
def test_replica_change_moves_the_rows_before_it_ends(store, roles, added_count):
    removed_nodes = [getattr(store, role) for role in roles]
    for node in removed_nodes:
        stall_disk(node, 20.0)
    store.change_replicas(removed_nodes, added_count)
    store.wait_for_change()
    assert len(set(store.list_holders()) - set(removed_nodes)) == min(2, len(store.cluster.members))
    store.wait_until(lambda: set(store.list_nonempty_nodes()).isdisjoint(removed_nodes))


def test_replica_change_ends_if_no_remaining_replica_has_room(store):
    get_replica(store.other).row_disk.free_bytes = 0
    store.scheduler.run_for(5.0)
    store.change_replicas([store.leader, store.backup], 0)
    store.scheduler.run_for(TIMEOUT_S / 2)
    assert store.cluster.replicas.phase == "leaving"
    store.wait_for_change()
    store.wait_until(lambda: not store.list_nonempty_nodes())


def test_replica_change_ends_if_only_training_lowers_the_missing_bytes(store, monkeypatch):
    monkeypatch.setattr(copy_coverage, "REMOVAL_STALL_TIMEOUT_S", 3.0)
    get_replica(store.other).row_disk.free_bytes = 0
    store.scheduler.run_for(5.0)
    store.change_replicas([store.backup], 0)
    store.wait_until(lambda: store.cluster.replicas.phase == "leaving")
    leader = get_replica(store.leader)
    first_step = leader.coordinator.state.run.step_count
    leader.trainer_requests.hold_for(0.9)
    store.send_request(api.ResumeRun())
    for _ in range(6):  # Each iteration commits only the open windows.
        store.scheduler.run_for(1.0)
        leader.trainer_requests.hold_for(0.99)
    assert leader.coordinator.state.run.step_count > first_step and leader.coordinator.store.disk_bytes
    assert store.cluster.replicas.phase == "stable"


@pytest.mark.parametrize("capacity_factor", [1, 1.05, 2])
def test_full_backup_is_replaced_only_by_a_follower_with_a_larger_disk(store, capacity_factor):
    for node, factor in [(store.backup, 1), (store.other, capacity_factor)]:
        index = get_replica(node).coordinator.store
        free_bytes = index.disk._reserved_bytes + int(factor * disk_monitor.MIN_SPARE_BYTES)
        get_replica(node).row_disk.measure_free_bytes = lambda i=index, f=free_bytes: f - i.disk_bytes
    store.scheduler.run_for(10.0)
    expected_backup = store.other if capacity_factor == 2 else store.backup
    for _ in range(100):
        store.scheduler.run_for(0.1)
        assert store.get_prefetch_status().backup_id == expected_backup.replica_id
        assert set(store.list_nonempty_nodes()) == {store.leader, expected_backup}


def test_inventory_from_before_a_deletion_makes_no_follower_the_backup(store, monkeypatch):
    leader, events = get_replica(store.leader), []
    copier, handle_event = leader.coordinator.copier, leader.handle_gateway_event

    def repeat_inventory(gateway, event):
        """Repeat the first inventory of the former backup, as if its later ones were delayed."""
        is_inventory = isinstance(event, store_messages.InventoryReceived)
        if is_inventory and event.replica_id == store.backup.replica_id:
            events.append(event)
            inventory = INVENTORY_DECODER.decode(events[0].payload)
            if store.backup not in store.list_holders():
                inventory.byte_count += 1  # A follower that prunes later reports more bytes.
            else:
                inventory.has_disk_problem, inventory.capacity_bytes = True, 0
            event = store_messages.InventoryReceived(event.replica_id, msgspec.msgpack.encode(inventory))
        handle_event(gateway, event)

    monkeypatch.setattr(leader, "handle_gateway_event", repeat_inventory)
    store.wait_until(lambda: store.backup not in store.list_holders())
    for _ in range(100):
        store.scheduler.run_for(0.05)
        assert copier.backup_id == store.other.replica_id and store.other in store.list_holders()


def test_replica_that_has_missed_its_removal_deletes_its_rows(store, monkeypatch):
    replica = get_replica(store.backup)
    handle_event = replica.handle_gateway_event

    def drop_inventory(gateway, event):
        if not isinstance(event, store_messages.InventoryReceived):
            handle_event(gateway, event)

    monkeypatch.setattr(replica, "handle_gateway_event", drop_inventory)
    replica_id, network = store.backup.replica_id, store.cluster.network
    network.blocked_links = {link for i in range(4) for link in [(i, replica_id), (replica_id, i)]}
    store.change_replicas([store.backup], 1)
    store.wait_for_change()
    store.scheduler.run_for(5.0)
    assert store.backup in store.list_holders()
    network.clear_faults()
    store.wait_until(lambda: store.backup not in store.list_nonempty_nodes())
    assert not replica.coordinator.replicas.is_removed(replica_id)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_removed_replica_that_reaches_no_other_deletes_its_rows(store):
    replica_id = store.backup.replica_id
    store.cluster.network.partition({replica_id}, set(range(4)) - {replica_id})
    store.change_replicas([store.backup], 1)
    store.wait_for_change()
    store.scheduler.run_for(TIMEOUT_S)
    if store.backup in store.list_nonempty_nodes():
        pytest.fail("the removed replica has kept its rows")


def test_member_without_a_leader_keeps_its_rows(store):
    store.leader.kill()
    store.cluster.network.partition({store.backup.replica_id}, {store.other.replica_id})
    store.scheduler.run_for(TIMEOUT_S)
    assert store.list_holders() == [store.backup]


def test_copy_continues_after_a_restart_of_the_workers(store):
    store.backup.kill()
    stall_disk(store.other, 10**4)
    get_replica(store.other).coordinator.copier._limit.limit_bytes = 2000  # The open fetches then reach it.
    store.wait_until(lambda: get_replica(store.other).coordinator.store.disk_bytes)
    restart_workers(store.other)
    store.wait_until(lambda: store.other in store.list_holders())


@pytest.mark.parametrize("has_restart", [False, True])
def test_deletion_is_repeated_and_shown_until_it_succeeds(store, has_restart):
    disk = get_replica(store.backup).row_disk
    disk.fails_deletions = True
    if has_restart:
        stall_disk(store.backup, 10**4)
    store.send_request(api.StopRun())
    store.scheduler.run_for(3.0)
    if has_restart:
        restart_workers(store.backup)
    for _ in range(100):
        store.scheduler.run_for(0.1)
        assert "deleting stored rows in" in get_status(store.backup).problem
    assert store.list_nonempty_nodes() == [store.backup]
    disk.fails_deletions = False
    store.wait_until(lambda: not (store.list_nonempty_nodes() or get_status(store.backup).problem))


@pytest.mark.parametrize("destination", [None, "disk", "memory"])
def test_repeated_deletion_of_a_range_spares_its_new_rows(store, destination):
    replica = get_replica(store.leader)
    index, disk = replica.coordinator.store, replica.row_disk
    stream = next(stream for key, stream in index.streams.items() if key[:2] == (0, 0))
    start, stop, size = stream.block_count - 4, stream.block_count - 2, stream.file.block_bytes
    disk.fails_deletions, disk.is_failing = True, destination == "memory"
    index.discard_blocks(stream, start, stop)
    if destination is None:
        replica.coordinator.copier.exclude_copies(stream, start, stop)
    store.scheduler.run_for(5.0)
    assert stream.stored.contains_interval(start, stop) == bool(destination)
    disk.fails_deletions = False
    store.wait_until(lambda: not get_status(store.leader).problem)
    for name, files in {"disk": disk.files, "memory": replica.row_memory.files}.items():
        assert any(files.get(stream.file.address, b"")[start * size : stop * size]) == (name == destination)
    assert any(disk.files[stream.file.address][stop * size :])


def test_deleted_run_keeps_no_validation_rows():
    with use_small_frozen_store(memory_bytes=0):
        store = PausedStore(0, has_validation=True)
        run = get_replica(store.leader).coordinator.state.run
        for node in store.list_holders():  # The final evaluation then waits for that client.
            get_replica(node).coordinator.store.invalidate_rows(
                min(run.validation_uploads), VALIDATION_EPOCH, [(0, 1)]
            )
        store.send_request(api.StopRun())
        store.scheduler.run_for(5.0)
        assert run.is_finished and len(store.list_nonempty_nodes()) == 2
        assert store.is_safe_to_restart() and store.get_prefetch_status().copied_bytes
        store.send_request(api.DeleteRun(run.run_id))
        store.scheduler.run_for(5.0)
        assert not store.list_nonempty_nodes() and store.get_prefetch_status() is None


def mutate_value(value, random):
    """Return `value` with one of its nested items replaced or removed."""
    if isinstance(value, list) and value and random.random() < 0.9:
        index = random.randrange(len(value))
        items = [mutate_value(value[index], random)] * (random.random() < 0.9)
        return [*value[:index], *items, *value[index + 1 :]]
    return random.choice([-1, 0, 1, 29, 2**31, 2**63, b"", bytes(31), [], [3], [5, 2], None, math.nan])


def test_no_inventory_ends_a_replica(store, monkeypatch):
    events, random = {}, Random(0)
    for node in (store.leader, store.backup):
        replica = get_replica(node)

        def record_event(gateway, event, node=node, handle_event=replica.handle_gateway_event):
            is_inventory = isinstance(event, store_messages.InventoryReceived)
            if is_inventory and event.replica_id != store.other.replica_id:
                events[node] = event
            handle_event(gateway, event)

        monkeypatch.setattr(replica, "handle_gateway_event", record_event)
    store.wait_until(lambda: len(events) == 2)
    monkeypatch.undo()
    for _ in range(400):
        node, event = random.choice(list(events.items()))
        inventory = msgspec.msgpack.decode(event.payload)
        if random.random() < 0.2:
            inventory = mutate_value(inventory, random)
        else:
            inventory[4] = [mutate_value(c, random) if random.random() < 0.3 else c for c in inventory[4]]
        index = get_replica(node).coordinator.store
        if streams := list(index.streams.values()):  # The replica then fetches.
            stream = random.choice(streams)
            block = random.randrange(stream.block_count)
            index.discard_blocks(stream, block, block + 1)
        event = store_messages.InventoryReceived(event.replica_id, msgspec.msgpack.encode(inventory))
        get_replica(node).handle_gateway_event(0, event)
        store.scheduler.run_for(0.1)
    assert [node.start_count for node in store.cluster.nodes] == [1, 1, 1]


class DeletionFaultInjector(ChangingFaultInjector, StoreFaultInjector):
    """All faults of the store, failing deletions and replica changes."""

    def _inject_store_fault(self):
        super()._inject_store_fault()
        if self._is_active and (node := self._random.choice(self._cluster.nodes)).process:
            disk = get_replica(node).row_disk
            disk.fails_deletions = True
            self._scheduler.schedule(self._draw_duration(), setattr, disk, "fails_deletions", False)


def run_with_failing_deletions(seed, is_tracing=False):
    with use_small_frozen_store(Random(seed).choice([0, 600])):
        scenario = build_store_scenario(seed, 10**6, epochs=2)
        simulation = run_scenario(seed, scenario, DeletionFaultInjector, is_tracing)
        simulation.cluster.scheduler.run_for(2 * scenario.departure_timeout)
        check_stores_are_empty(simulation)
    return simulation


@pytest.mark.parametrize("seed", [*range(8), 1077])
def test_failing_deletions_and_replica_changes_break_no_promise(seed):
    run_with_failing_deletions(seed)
