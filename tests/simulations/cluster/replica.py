"""The real `Coordinator` and `Gateway`s of one replica, wired as `replica_process` wires them."""

from collections import defaultdict
from datetime import UTC, datetime

import msgspec

from gpsl.consensus.interface import Propose
from gpsl.consensus.log_segments import scan_log
from gpsl.errors import GpslError
from gpsl.ledger.state import ClusterState
from gpsl.protocol import client_messages as wire
from gpsl.protocol import operator_messages as api
from gpsl.replica.coordinator.core import TICK_INTERVAL_S, Coordinator
from gpsl.replica.coordinator.membership.certificates import CertificateTracker
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.history_queue import Timers
from gpsl.replica.gateway.pacing import Pacer
from gpsl.replica.gateway.store.blocks import BlockStorage
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import store_messages
from gpsl.replica.messages.copy_messages import COPY_REPLY_DECODER, CopyRequest
from gpsl.replica.messages.trainer_messages import EndEvaluation, TrainerHeartbeat
from gpsl.replica.trainer.process import HEARTBEAT_INTERVAL_S
from gpsl.storage.files import StorageError
from gpsl.transport.shared_buffer import build_blob
from gpsl.transport.tls import Identity
from tests.ledger.chains import MemoryChain
from tests.simulations.cluster.keys import encode_certificate
from tests.simulations.cluster.row_files import SimulatedFiles
from tests.simulations.cluster.trainer import HashTrainer
from tests.simulations.cluster.transport import (
    MemoryArena,
    Stream,
    build_connection,
    copy_message,
)
from tests.simulations.consensus.file_system import SimulatedCrash
from tests.simulations.consensus.processes import Subprocess

GATEWAY_COUNT = 2
SNAPSHOT_PROBABILITY = 0.1

_command_decoder = msgspec.msgpack.Decoder(local.GatewayCommand)
_event_decoder = msgspec.msgpack.Decoder(local.GatewayEvent)
_DECODERS = {
    "replica": (COPY_REPLY_DECODER, msgspec.msgpack.Decoder(CopyRequest)),
    "client": (msgspec.msgpack.Decoder(wire.GatewayMessage), msgspec.msgpack.Decoder(wire.ClientMessage)),
    "operator": (msgspec.msgpack.Decoder(api.ToOperator), msgspec.msgpack.Decoder(api.FromOperator)),
}

CERTIFICATE_EXPIRY = datetime(2100, 1, 1, tzinfo=UTC)


def collect_weights(message):
    """Act as the gateway's `BlobTransfers`."""
    if isinstance(message, api.StartRun) and (message.initial_weights or message.archive):
        weights, package = (
            part and build_blob([part]) for part in (message.initial_weights, message.archive)
        )
        return local.StartRunWithBlobs(
            message.run_id, message.settings, is_queued=message.is_queued, weights=weights, package=package
        )
    return message


class DerivedFiles:
    """The snapshot and the chains of a replica. The chains are not fsynced."""

    def __init__(self):
        self.snapshot = None
        self.chains = defaultdict(MemoryChain)

    def load_state(self, file_system, random):
        """Return the snapshot if the log and the chain reach it, as `ReplicaFiles.load_state` does."""
        if self.snapshot is not None:
            state = ClusterState.decode_snapshot(self.snapshot)
            chain = self.chains[state.run and state.run.run_id]
            if random.random() < 0.3:
                chain.truncate_randomly(random)
            try:
                entry, _ = next(scan_log(file_system, state.applied_index, state.applied_index))
            except StorageError:
                entry = None
            runs = state.list_extensible_runs()
            has_links = all(self.chains[run.run_id].get_link_count() >= run.link_count for run in runs)
            if entry and entry.term == state.applied_term and has_links:
                return state
        self.chains.clear()
        return ClusterState()


class GatewayProcess:
    def __init__(self, replica, index, cluster):
        self.process, max_delays = replica.start_subprocess(f"gateway-{index}"), [0.002, 0.02, 0.08]
        self.commands = Stream(cluster, self.process, cluster.random.choice(max_delays))
        self.events = Stream(cluster, replica.process.coordinator, cluster.random.choice(max_delays))
        pacer = Pacer(replica.get_time, self.process.schedule) if replica.is_paced else None
        self.disk_jobs = Stream(cluster, self.process, 0.02)
        storage = BlockStorage(replica.row_memory, self._submit_disk_job)
        self.gateway = Gateway(
            self._emit_event,
            replica.open_chain,
            replica.arena,
            pacer,
            read_blob_range=replica.read_blob_range,
            timers=Timers(replica.get_time, self.process.schedule),
            storage=storage,
            dial_peer=self._dial_peer,
        )
        self._replica = replica
        self._cluster = cluster
        self._index = index
        self._timer_interval = None
        self._timer_generation = 0
        self._update_timer()

    def handle_command(self, command):
        self.gateway.handle_command(command)
        self._update_timer()

    def accept_connection(self, identity, endpoint):
        peer = self.gateway.add_peer(
            identity, encode_certificate(identity), CERTIFICATE_EXPIRY, endpoint, is_remote=True
        )
        endpoint.on_message = lambda message: self.gateway.handle_peer_message(peer, collect_weights(message))
        endpoint.on_close = lambda: self.gateway.remove_peer(peer)

    def _dial_peer(self, replica_id, _, link):
        def connect_link():
            own_id, nodes = self._replica.process.replica_id, self._cluster.nodes
            process = nodes[replica_id].process if replica_id < len(nodes) else None
            if process is None or (own_id, replica_id) in self._cluster.network.blocked_links:
                link.handle_close()
                return
            endpoint = process.application.open_connection(
                Identity("replica", str(own_id), 1), self.process, 0.02
            )
            endpoint.on_message, endpoint.on_close = link.handle_reply, link.handle_close
            link.handle_open(endpoint)

        self.process.schedule(0.01, connect_link)

    def _submit_disk_job(self, job, on_result):
        self.disk_jobs.send(lambda: on_result(job(self._replica.row_disk)))

    def _emit_event(self, event):
        self.events.send(self._replica.handle_gateway_event, self._index, copy_message(event, _event_decoder))

    def _update_timer(self):
        if self._timer_interval != self.gateway.heartbeat_interval_s:
            self._timer_interval = self.gateway.heartbeat_interval_s
            self._timer_generation += 1
            self.process.schedule(self._timer_interval, self._fire_timer, self._timer_generation)

    def _fire_timer(self, generation):
        if generation == self._timer_generation:
            self.process.schedule(self._timer_interval, self._fire_timer, generation)
            self.gateway.handle_heartbeat_timer()


class ReplicaApplication:
    """Implements `gpsl.replica.coordinator.environment.Environment`."""

    gateway_count = GATEWAY_COUNT

    def __init__(self, simulation, process, files):
        self.process = process
        self.read_blob = process.read_blob
        self.arena = MemoryArena()
        self.row_memory, self.row_disk = SimulatedFiles(), SimulatedFiles()
        self.free_arena_pages = self.arena.free_pages
        self.bundle_replicas = process.node.bundle_replicas
        self.is_paced = simulation.scenario.is_paced
        self._simulation = simulation
        self._cluster = cluster = simulation.cluster
        self._files = files
        self._endpoints = []
        self._is_advance_scheduled = False
        self.consensus_outputs = Stream(cluster, process.coordinator, 0.0)
        self._start_workers()
        state = files.load_state(process.node.file_system, process.random)
        simulation.coverage["starts from a snapshot"] += state.applied_index > 0
        roster = [client.certificate for client in simulation.clients]
        self.coordinator = Coordinator(
            process.replica_id,
            state,
            roster[: simulation.scenario.initial_client_count],
            self,
            CertificateTracker(CERTIFICATE_EXPIRY),
        )
        self._schedule_advance()
        process.coordinator.schedule(TICK_INTERVAL_S, self._handle_tick)

    def start_subprocess(self, name):
        if previous := self.process.subprocesses.get(name):
            previous.is_killed = True
        self.process.subprocesses[name] = Subprocess(self.process, self._cluster.scheduler)
        return self.process.subprocesses[name]

    def open_connection(self, identity, dialer, max_delay):
        """Return the dialer's end of a new connection to a random gateway."""
        gateway = self.process.random.choice(self.gateways)
        endpoint, gateway_endpoint = build_connection(
            self._cluster, max_delay, (dialer, gateway.process), _DECODERS[identity.role]
        )
        endpoint.outgoing.send(gateway.accept_connection, identity, gateway_endpoint)
        self._endpoints.append(gateway_endpoint)
        return endpoint

    def reset_connections(self):
        """After this process has died, act as the kernel of its host."""
        for endpoint in self._endpoints:
            if endpoint.is_open:
                endpoint.send_reset()

    def handle_output(self, output):
        self._simulation.history.check_new_entries()
        self.consensus_outputs.send(self._handle_consensus_output, output)

    def handle_gateway_event(self, gateway, event):
        if isinstance(event, store_messages.RowsFilled):
            self._simulation.coverage["store: damaged fills"] += bool(event.damaged_sources)
        elif isinstance(event, store_messages.BlocksStored):
            self._simulation.coverage["store: failed disk writes"] += bool(event.disk_error)
        self.coordinator.handle_gateway_events(gateway, [event])
        self._schedule_advance()

    def read_cpu_time(self, process_name):
        return self.process.subprocesses[process_name].get_cpu_time()

    def get_time(self):
        return self._cluster.scheduler.now

    def get_wall_time(self):
        return self.get_time()

    def send_to_consensus(self, message):
        self.process.send_message(message)
        if isinstance(message, Propose):
            self._simulation.faults.handle_proposal(message.payload)

    def send_to_trainer(self, request):
        if not isinstance(request, EndEvaluation):  # It has no reply, and `HashTrainer` has no file.
            self.trainer_requests.send(self.trainer.handle_request, request)

    def send_to_gateway(self, gateway, command):
        receiver = self.gateways[gateway]
        if isinstance(command, store_messages.FetchBlocks):
            self._simulation.coverage[f"store: copies to a {self.coordinator.consensus_status.role}"] += 1
        receiver.commands.send(receiver.handle_command, copy_message(command, _command_decoder))

    def read_blob_range(self, digest, offset, byte_count):
        return self.read_blob(digest)[offset : offset + byte_count]

    def read_entries(self, first_index, last_index):
        return (entry for entry, _ in scan_log(self.process.node.file_system, first_index, last_index))

    def write_links(self, run_id, first_index, links):
        self.open_chain(run_id).write_links(first_index, links)

    def open_chain(self, run_id):
        return self._files.chains[run_id]

    def _start_workers(self):
        cluster, process, coordinator = (
            self._cluster,
            self.start_subprocess("trainer"),
            self.process.coordinator,
        )
        self.gateways = [GatewayProcess(self, index, cluster) for index in range(GATEWAY_COUNT)]
        self.trainer_requests = Stream(cluster, process, cluster.random.choice([0.002, 0.05]))
        self.trainer_replies = Stream(cluster, coordinator, cluster.random.choice([0.002, 0.05]))
        self.trainer = HashTrainer(
            lambda reply: self.trainer_replies.send(self._handle_trainer_reply, reply),
            self._simulation.scenario.has_validation,
            self.arena,
            self.read_blob,
        )
        self._send_trainer_heartbeat(process)

    def _send_trainer_heartbeat(self, process):
        """A held stream of requests stands for a long step."""
        process.schedule(HEARTBEAT_INTERVAL_S, self._send_trainer_heartbeat, process)
        operation = "ServerStep" if self.trainer_requests.is_held() else ""
        self.trainer_replies.send(self._handle_trainer_reply, TrainerHeartbeat(operation, 1, 0.05))

    def _handle_consensus_output(self, output):
        self.coordinator.handle_consensus_output(output)
        self._schedule_advance()

    def _handle_trainer_reply(self, reply):
        self.coordinator.handle_trainer_reply(reply)
        self._schedule_advance()

    def _handle_tick(self):
        self.process.coordinator.schedule(TICK_INTERVAL_S, self._handle_tick)
        try:
            self.coordinator.handle_tick()
        except GpslError as error:
            if self.coordinator.health.consensus.is_hung:
                raise SimulatedCrash from error
            raise
        if self.coordinator.health.needs_worker_restart:
            self.reset_connections()
            self._start_workers()
            self.coordinator.handle_worker_restart()
        self._schedule_advance()
        if self.process.random.random() < SNAPSHOT_PROBABILITY and self.coordinator.state.applied_index:
            self._files.snapshot = self.coordinator.state.encode_snapshot()

    def _schedule_advance(self):
        """Advance at once, or after a batch of further events."""
        if self._is_advance_scheduled:
            return
        if self.process.random.random() < 0.8 and hasattr(self.process, "application"):
            self.coordinator.process_changes()
        else:
            self._is_advance_scheduled = True
            self.process.coordinator.schedule(self.process.random.random() * 0.01, self._advance)

    def _advance(self):
        self._is_advance_scheduled = False
        self.coordinator.process_changes()
