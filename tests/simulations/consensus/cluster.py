"""The real consensus and storage code on a simulated clock, network and file system, in one thread.

The application is pluggable. `build_application(process)` is called at every start of a replica. It
returns an object with `handle_output(output)`. That must send `Subscribe` first, and can use these members
of `Process`:

- `replica_id` and `random`;
- `send_message(message)`, for `Subscribe`, `Propose` and `OverrideRecovery`;
- `schedule(delay, callback, *arguments)`, for events that pause and die with the process;
- `coordinator`, whose `schedule` is for events that also stop with the application's process alone;
- `subprocesses`, to which the application adds further processes that a fault can stop;
- `read_blob(digest)`, whose error stops the process if the simulation has corrupted its disk.
"""

from collections import Counter
from contextlib import suppress
from functools import partial
from random import Random

from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Limits
from gpsl.consensus.interface import ConsensusStatus, ProposeReplicas, Subscribe, VerifyBlob
from gpsl.consensus.log_segments import (
    _locate_records,
    find_segment,
    get_segment_path,
    list_segments,
    scan_intact_records,
)
from gpsl.consensus.metadata import IncarnationVector, UnreadableMetadataError
from gpsl.consensus.recovery.startup import Startup
from gpsl.consensus.recovery.stored_state import StoredState, load_stored_state
from gpsl.consensus.replica import Replica
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.storage.blobs import BLOB_DIRECTORY, BlobError, list_blobs, load_blob, load_uncached_blob
from gpsl.storage.files import StorageError
from gpsl.storage.packs import erase_packed_blobs, list_packs, read_packed_blob
from gpsl.storage.records import RECORD_HEADER, iterate_records
from tests.simulations.consensus.checker import HistoryChecker, LivenessViolation, SafetyViolation
from tests.simulations.consensus.file_system import SimulatedCrash, SimulatedFileSystem
from tests.simulations.consensus.network import SimulatedNetwork
from tests.simulations.consensus.processes import Subprocess
from tests.simulations.consensus.scheduler import Scheduler

TICK_INTERVAL = 0.1
MAX_PENDING_OUTPUTS = 4
SMALL_LIMITS = Limits(
    batch_entries=8,
    batch_bytes=2**16,
    chunk_bytes=2**16,
    in_flight_bytes=2**18,
    cache_entries=8,
    scrub_interval=1.0,
)


def locate_record(file_system, index):
    """Return the path, the start offset and the end offset of an intact log record."""
    segment = find_segment(list_segments(file_system), index)
    records = _locate_records(file_system.read(get_segment_path(segment)), segment)
    return next((get_segment_path(segment), start, end) for i, start, end in records if i == index)


def is_background_job(job):
    return isinstance(job, partial) and (
        job.func in (erase_packed_blobs, load_uncached_blob)
        or any(isinstance(argument, IncarnationVector) for argument in job.args)
    )


class Process:
    """One run of a replica and its application, from a start to a crash."""

    def __init__(self, node, state):
        self.node = node
        self.replica_id = node.replica_id
        self.name = f"replica {node.replica_id} (start {node.start_count})"
        self._cluster = cluster = node.cluster
        self._scheduler = cluster.scheduler
        self.random = cluster.random
        self.delivered_index = 0
        self.status = None
        self.stale_nonce = None
        """The recovery nonce with which this process was resumed after another host had replaced it."""
        self._pending_outputs = 0
        self._output_time = self._input_time = 0.0
        self._paused_events = None
        self.consensus = Subprocess(self, cluster.scheduler)
        self.coordinator = Subprocess(self, cluster.scheduler)
        self.subprocesses = {"consensus": self.consensus, "coordinator": self.coordinator}
        self._disk = DiskQueue(self)
        self.replica = None
        """None while `Startup` fills a gap in the log."""
        if not isinstance(state, StoredState):
            self._startup = Startup(
                node.replica_id,
                node.bundle_replicas,
                node.file_system,
                self._disk,
                self,
                self,
                cluster.limits,
                self._start_replica,
            )
        else:
            self._start_replica(state)

    def _start_replica(self, state):
        cluster = self._cluster
        state.log_writer.max_segment_entries = 2 * cluster.limits.batch_entries
        self.replica = Replica(
            self.replica_id,
            state,
            self.node.file_system,
            self._disk,
            self,
            self,
            self.random,
            cluster.limits,
        )
        return self.replica

    def call_replica(self, method_name, *arguments):
        self.consensus.call(lambda: getattr(self.replica or self._startup, method_name)(*arguments))

    def start(self):
        self.consensus.schedule(self.random.random() * TICK_INTERVAL, self._tick)
        self.application = self._cluster.build_application(self)

    def pause(self):
        if self._paused_events is None:
            self._paused_events = []

    def resume(self):
        if self.node.process is not self:
            return
        events, self._paused_events = self._paused_events or [], None
        for event in events:
            self.run_event(*event)

    def schedule(self, delay, callback, *arguments):
        self._scheduler.schedule_at(self._scheduler.now + delay, self.run_event, callback, arguments)

    def run_event(self, callback, arguments):
        node = self.node
        if node.process is not self and not (node.suspended_host and node.suspended_host[0] is self):
            return
        if self._paused_events is not None:
            self._paused_events.append((callback, arguments))
            return
        try:
            callback(*arguments)
            if not self.consensus.is_stopped:
                (self.replica or self._startup).process_changes()
        except SimulatedCrash:
            node.crash_and_restart()
        except StorageError:
            if not node.has_corruption():
                raise
            node.crash_and_restart()
        if self.replica is None:
            return
        self._cluster.checker.check_conflicts(self)
        self._cluster.max_index = max(self._cluster.max_index, self.replica.log.last_index)
        self._cluster.max_commit_index = max(self._cluster.max_commit_index, self.replica.log.commit_index)
        if (leader := self.replica.raft.leader) is not None:
            self._cluster.checker.check_election(self, leader.term)
            if self.replica.log.replicas.version > self._cluster.max_version:
                self._cluster.max_version = self.replica.log.replicas.version
                self._cluster.on_replicas_appended()

    def send_message(self, message):
        if isinstance(message, VerifyBlob) and not self.node.has_corruption():
            raise SafetyViolation(f"{self.name} cannot read a blob from its intact disk")
        if isinstance(message, Subscribe):
            self.delivered_index = message.applied_index
        self._input_time = max(self._input_time, self._scheduler.now + self.random.random() * 0.005)
        arguments = "handle_application_message", message
        self._scheduler.schedule_at(self._input_time, self.run_event, self.call_replica, arguments)

    def read_blob(self, digest):
        return load_blob(self.node.file_system, digest)

    # The replica's `Executor`, `Network` and `Application`.

    def submit(self, job, on_done):
        random, draw_delay = self.random, self.node.draw_disk_delay
        if is_background_job(job):
            random = self._cluster.background_random
            draw_delay = partial(random.uniform, 0, self.node.max_disk_delay)
        on_done = partial(self.consensus.call, on_done)
        self.schedule(draw_delay(), self._run_job, job, on_done, random, draw_delay)

    def send_control(self, peer_id, message):
        self._cluster.network.send_message(self.replica_id, peer_id, message, False)

    def send_data(self, peer_id, message):
        self._cluster.network.send_message(self.replica_id, peer_id, message, True)

    def can_send_data(self, peer_id):
        return self._cluster.network.can_send_data(self.replica_id, peer_id)

    def set_replicas(self, committed, latest):
        """The simulated network has no connections."""

    def send_output(self, output):
        self._cluster.checker.check_output(self, output)
        if isinstance(output, ConsensusStatus):
            self._cluster.write_trace(self.name, output)
        self._pending_outputs += 1
        self._output_time = max(self._output_time, self._scheduler.now + self.random.random() * 0.005)
        self._scheduler.schedule_at(
            self._output_time, self.coordinator.run_event, self._deliver_output, (output,)
        )

    def can_send_output(self):
        return self._pending_outputs < MAX_PENDING_OUTPUTS

    def _deliver_output(self, output):
        self._pending_outputs -= 1
        if isinstance(output, ConsensusStatus):
            self.status = output
        self.application.handle_output(output)

    def _tick(self):
        self.consensus.schedule(TICK_INTERVAL, self._tick)
        self.call_replica("tick", TICK_INTERVAL)
        if self.replica and self.replica.watch_application(self.coordinator.get_cpu_time(), TICK_INTERVAL):
            raise SimulatedCrash

    def _run_job(self, job, on_done, random, draw_delay):
        try:
            outcome = job()
        except (OSError, StorageError) as error:
            outcome = error
        if random.random() < 0.25:
            self.schedule(draw_delay(), on_done, outcome)
        else:
            on_done(outcome)


class Node:
    """A machine: its disk, and the process that runs on it, if any."""

    def __init__(self, cluster, replica_id, bundle_replicas):
        self.bundle_replicas = bundle_replicas
        self.address = bundle_replicas.addresses[replica_id]
        self.is_retired = False
        self.cluster = cluster
        self.replica_id = replica_id
        self.file_system = SimulatedFileSystem(cluster.random)
        self.process = None
        self.start_count = 0
        self.max_disk_delay = 0.01
        self._has_lost_data = self._has_lost_blob = False
        self.suspended_host = None
        """The process and the file system of another host with this replica's bundle."""

    def start(self):
        if self.process is not None or self.is_retired:
            return
        try:
            state = load_stored_state(
                self.file_system, self.replica_id, self.bundle_replicas, self.cluster.limits
            )
        except SimulatedCrash:
            self.crash_and_restart()
            return
        except (OSError, UnreadableMetadataError):
            state = None  # `Startup` retries.
        self.start_count += 1
        self.process = Process(self, state)
        self.process.start()

    def kill(self, loses_power=False, resets_connections=False):
        self.cluster.write_trace(f"replica {self.replica_id}", "loses power" if loses_power else "is killed")
        self.is_damaged()
        self.process = None
        if loses_power:
            self.file_system.lose_power()
        if resets_connections:
            for node in self.cluster.nodes:
                if node.process is not None:
                    node.process.schedule(
                        0.01, node.process.call_replica, "handle_disconnect", self.replica_id
                    )

    def retire(self):
        """Stop the replica for good."""
        self.kill(resets_connections=True)
        self.is_retired = True

    def crash_and_restart(self):
        random = self.cluster.random
        self.kill(loses_power=random.random() < 0.7, resets_connections=random.random() < 0.5)
        self.cluster.scheduler.schedule(random.expovariate(1.0) * random.choice([0.02, 0.3, 2.0]), self.start)

    def replace_disk(self, snapshot=None):
        """Kill the process, and leave an old copy of the disk or an empty one."""
        self.kill()
        self._has_lost_data = True
        if snapshot is None:
            self.file_system.wipe()
        else:
            self.file_system.restore_snapshot(snapshot)

    def switch_host(self):
        """Suspend the process, and resume the suspended host, or else start a new one with an empty disk."""
        if self.process is not None:
            self.process.pause()
        other_host = self.suspended_host or (None, SimulatedFileSystem(self.cluster.random))
        self.suspended_host = self.process, self.file_system
        self.process, self.file_system = other_host
        self._has_lost_data = self._has_lost_blob = True
        if self.process is None:
            self.start()
            return
        if self.process.replica is not None:
            self.process.stale_nonce = self.process.replica.raft._nonce
        self.process.resume()

    def receive_message(self, sender_id, message):
        if (process := self.process) is not None:
            process.run_event(process.call_replica, ("handle_peer_message", sender_id, message))

    def advance_replica(self):
        if self.process is not None:
            self.process.run_event(lambda: None, ())

    def draw_disk_delay(self):
        return self.cluster.random.random() * self.max_disk_delay

    def get_role(self):
        return self.process.status.role if self.process is not None and self.process.status else None

    def is_damaged(self):
        """Return whether this replica counts toward the minority that may have lost data."""
        raft = self.process and self.process.replica and self.process.replica.raft
        if raft and raft.recovery is None and raft._nonce != self.process.stale_nonce:
            # A corrupt pack may be reused or deleted before its blobs are fetched again.
            is_repairing = self._has_lost_blob and bool(self.process.replica.log.blobs.missing)
            self._has_lost_data = is_repairing or self.has_corruption()
            self._has_lost_blob &= self._has_lost_data
        return self._has_lost_data

    def corrupt_file(self, path, offset=None, is_unreadable=False):
        self._has_lost_data = True
        self._has_lost_blob |= path.startswith(BLOB_DIRECTORY)
        (self.file_system.add_bad_sector if is_unreadable else self.file_system.corrupt_file)(path, offset)

    def corrupt_record(self, index):
        """Corrupt one byte of the log record `index`, in its header or its payload."""
        with self.file_system.suspend_read_errors():
            path, start, end = locate_record(self.file_system, index)
        random = self.cluster.random
        self.corrupt_file(path, random.randrange(start, random.choice([start + RECORD_HEADER.size, end])))

    def list_intact_entries(self):
        with self.file_system.suspend_read_errors():
            return [entry for entry, _ in scan_intact_records(self.file_system, 1)]

    def list_copies(self, digests):
        """Return the intact entries, and those of `digests` that the disk has."""
        copies = self.list_intact_entries()
        for digest in digests:
            with suppress(BlobError):
                load_blob(self.file_system, digest)
                copies.append(digest)
        return copies

    def is_pack_used(self, number, digests):
        """A damaged pack does not show which blobs have moved out of it."""
        file = self.file_system.directories[BLOB_DIRECTORY][f"pack-{number}"]
        if file.is_corrupt or file.bad_sectors:
            return number in map(self.process.replica.log.blobs._packs._former_locations.get, digests)
        return any(read_packed_blob(self.file_system, number, digest) is not None for digest in digests)

    def has_corruption(self):
        for directory, files in self.file_system.directories.items():
            for file in files.values():
                if file.is_corrupt and directory != BLOB_DIRECTORY:
                    sizes = [
                        RECORD_HEADER.size + len(payload) for payload in iterate_records(file.synced_content)
                    ]
                    file.is_corrupt = sum(sizes) != len(file.synced_content)
                if file.is_corrupt or file.bad_sectors:
                    return True
        return False


class Cluster:
    def __init__(self, seed, replica_count, build_application, limits=SMALL_LIMITS, is_tracing=False):
        self.random = Random(seed)
        self.background_random = Random(f"incarnations {seed}")
        """For background jobs, so that they do not shift the faults of the tests' fixed seeds."""
        self.scheduler = Scheduler()
        addresses = [ReplicaAddress(f"host-{index}") for index in range(replica_count)]
        self.checker = HistoryChecker(ReplicaSet.from_addresses(addresses))
        self.protected_sets = [addresses]
        """In each, at most a minority may have lost data: the old and new sets, until a change is settled."""
        self.on_replicas_appended = lambda: None
        self.build_application = build_application
        self.limits = limits
        self.is_tracing = is_tracing
        self.max_index = self.max_commit_index = self.max_version = 0
        self.nodes = []
        self.add_nodes()
        self.network = SimulatedNetwork(self.scheduler, self.random, self.nodes)

    @property
    def replicas(self):
        return self.checker.replica_sets[-1][1]

    @property
    def members(self):
        return [node for node in self.nodes if node.replica_id in self.replicas.addresses]

    def add_nodes(self):
        """Return a new node for each replica that a committed entry has added since the last call."""
        first_id = len(self.nodes)
        for _, replicas in self.checker.replica_sets:
            self.nodes += [Node(self, i, replicas) for i in range(len(self.nodes), replicas.next_id)]
        return self.nodes[first_id:]

    def request_change(self, addresses):
        """Act as the leader's coordinator."""
        leader = self.get_leader()
        if leader and (step := leader.process.replica.committed_replicas.plan_change(addresses)):
            leader.process.send_message(ProposeReplicas(step))

    def is_minority_damaged(self, addresses, further_node=None):
        nodes = [node for node in self.nodes if node.address in addresses]
        return 2 * sum(node is further_node or node.is_damaged() for node in nodes) < len(addresses)

    def is_change_settled(self):
        """Return whether every member has the last step, and every removed replica is stopped."""
        (index, replicas), members = self.checker.replica_sets[-1], self.members
        return replicas.phase == "stable" and all(
            node.process and node.process.delivered_index >= index if node in members else node.is_retired
            for node in self.nodes
        )

    def start(self):
        for node in self.nodes:
            node.start()

    def write_trace(self, *values):
        if self.is_tracing:
            print(f"{self.scheduler.now:8.3f}", *values)

    def get_leader(self):
        """Return the node that leads the highest term, or None."""
        leaders = [node for node in self.nodes if node.get_role() == "leader"]
        return max(leaders, key=lambda node: node.process.status.term, default=None)

    def wait_until(self, condition, timeout=60.0):
        if not self.scheduler.run_until(condition, timeout):
            states = [
                node.process and (node.process.status, node.process.delivered_index) for node in self.nodes
            ]
            raise LivenessViolation(f"{condition.__qualname__} is false after {timeout} timeouts: {states}")

    def wait_for_convergence(self):
        """Wait for a leader, and for every replica to recover and deliver what is committed now."""

        def has_converged():
            return self.get_leader() is not None and all(
                node.get_role() in ("leader", "follower")
                and not node.process.status.problem
                and node.process.delivered_index >= index
                for node in self.members
            )

        index = len(self.checker.committed_entries)
        self.wait_until(has_converged)

    def check_copies(self):
        """Each committed entry and referenced blob is on a majority, which may include damaged replicas."""
        entries, blobs = self.checker.committed_entries, self.checker.get_referenced_blobs()
        if self.max_commit_index > len(entries):
            return  # A commit that no application has seen yet may have released a blob.
        counts = Counter()
        for node in self.nodes:
            with node.file_system.suspend_read_errors():
                counts.update([*entries, *blobs] if node.is_damaged() else node.list_copies(blobs))
        for item in [*entries, *blobs]:
            if 2 * counts[item] <= len(self.nodes):
                raise SafetyViolation(f"only {counts[item]} replicas hold {item}")

    def check_disks(self):
        """After the last proposal, every disk must reach the committed log and only its referenced blobs.

        Each has its own file. A pack remains only if it has a copy of one.
        """

        def are_disks_settled():
            referenced_blobs = self.checker.get_referenced_blobs()
            return all(
                set(list_blobs(node.file_system)) == referenced_blobs
                and all(
                    node.is_pack_used(number, referenced_blobs) for number in list_packs(node.file_system)
                )
                and node.list_intact_entries() == self.checker.committed_entries
                for node in self.members
            )

        if not self.scheduler.run_until(are_disks_settled, timeout=200.0, interval=1.0):
            raise LivenessViolation("the disks do not converge to the committed log and its referenced blobs")
