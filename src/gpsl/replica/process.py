"""A replica's main process: runs the `Coordinator`, and starts the consensus, trainer and gateway processes.

If the trainer or a gateway hangs, or the trainer exits while it has a Task, all these workers are replaced.
The consensus process then keeps running, since its restart would need the peers for recovery. After any other
exit of a child, the whole replica exits.
A trainer process imports one Task once, so each further `Prepare` replaces it.
"""

import asyncio
import errno
import functools
import gc
import logging
import os
import signal
import socket
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from gpsl.consensus.deferred_call import DeferredCall
from gpsl.consensus.interface import ApplicationMessage, ConsensusOutput, Entry, ReplicasChanged, VerifyEntry
from gpsl.consensus.log_segments import LOG_DIRECTORY, read_entries
from gpsl.consensus.process import ConsensusConfig
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.packages.archive import TASK_DIRECTORY_NAME
from gpsl.deployment.replica_removals import load_initial_replicas, store_removals
from gpsl.errors import GpslError
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.ledger.state import ClusterState
from gpsl.memory_files import create_memory_file
from gpsl.processes import EXIT_HANDLER_TIMEOUT_S, Child, count_usable_cores, read_cpu_time, start_child
from gpsl.replica.accepted_losses import AcceptedLossFile
from gpsl.replica.bundle_certificates import load_certificate_tracker
from gpsl.replica.chain_writer import ChainWriter
from gpsl.replica.coordinator.core import TICK_INTERVAL_S, Coordinator
from gpsl.replica.gateway.process import GatewayConfig
from gpsl.replica.gateway_count import count_gateways
from gpsl.replica.messages.gateway_messages import (
    Barrier,
    ChainExtended,
    GatewayCommand,
    GatewayEvents,
    ObserveClients,
    ReplyToOperator,
    Roster,
)
from gpsl.replica.messages.trainer_messages import (
    EndTrainingPass,
    PackageConfig,
    Prepare,
    TrainerConfig,
    TrainerReply,
    TrainerRequest,
    TrainerStarted,
    TrainingPassEnded,
    WorkerPort,
)
from gpsl.source_code import hash_file
from gpsl.storage.blobs import BLOB_DIRECTORY, read_blob
from gpsl.storage.files import create_directory, lock_directory
from gpsl.storage.sparse_files import DiskFiles, count_max_dirty_bytes
from gpsl.transport.arena import Arena
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.listening import ALL_ADDRESSES, open_listeners
from gpsl.transport.shared_buffer import BufferChannel

logger = logging.getLogger(__name__)

PREFETCH_DIRECTORY = "prefetch"
SNAPSHOT_INTERVAL_S = 5.0
TRAINER_EXIT_TIMEOUT_S = EXIT_HANDLER_TIMEOUT_S + 1

T = TypeVar("T")


class ReplicaConfig(msgspec.Struct):
    bundle_directory: str
    state_directory: str
    device: str = "cpu"
    listen_host: str = ALL_ADDRESSES
    gateway_count: int | None = None
    """None chooses by the number of clients and cores."""
    metrics_address: tuple[str, int] | None = None
    addresses: list[ReplicaAddress] | None = None
    """A simulation's replacement for those in the bundle."""
    uses_local_task: bool = False
    prefetch_directory: str | None = None
    """None: `PREFETCH_DIRECTORY` in the state directory."""
    worker_port: int | None = None


async def serve_replica(config: ReplicaConfig, parent_socket: socket.socket | None = None) -> None:
    """Serve until SIGTERM or SIGINT. Raise `GpslError` if the replica cannot continue."""
    directory = Path(config.state_directory)
    files = ReplicaFiles(directory)
    with ExitStack() as stack:
        try:
            consensus_paths = (files.consensus_directory / name for name in (LOG_DIRECTORY, BLOB_DIRECTORY))
            for path in (directory, files.chains_directory, *consensus_paths):
                await _retry_disk_errors(functools.partial(create_directory, path, 0o700))
            await _retry_disk_errors(lambda: stack.enter_context(lock_directory(directory)))
            state = await _retry_disk_errors(files.load_state)
            await _ReplicaProcess(config, files, stack).serve(state)
        except OSError as error:
            raise GpslError(f"the replica in {directory} cannot continue: {error}") from error


class _ReplicaProcess:
    """Implements `gpsl.replica.coordinator.environment.Environment`."""

    def __init__(self, config: ReplicaConfig, files: ReplicaFiles, stack: ExitStack) -> None:
        self._config = config
        self._files = files
        self._bundle = load_bundle(Path(config.bundle_directory), "replica")
        self._loop = asyncio.get_running_loop()
        self._ended: asyncio.Future[Child | None] = self._loop.create_future()
        self._clock_offset = time.time() - time.monotonic()
        self._schedule_processing = DeferredCall(self._process_changes).schedule
        self._chains = ChainWriter(files, lambda index: self.send_to_consensus(VerifyEntry(index)))
        self.rebuild_chain = self._chains.rebuild_chain
        self._held_commands: deque[tuple[int, GatewayCommand]] = deque()
        self._deferred_commands: dict[int, list[GatewayCommand]] = {}
        """By gateway, those that wait for its next command or for the end of `_process_changes`."""
        self._arena = Arena.create()
        self.free_arena_pages = self._arena.free_pages
        self._children: dict[str, tuple[Child, Connection]] = {}
        self._buffer_channels: dict[str, BufferChannel] = {}
        self._prefetch_directory = _open_prefetch_directory(config, stack)
        self._row_descriptor = create_memory_file("gpsl-rows")
        stack.callback(os.close, self._row_descriptor)
        stack.callback(self._kill_children)
        self.bundle_replicas = (
            ReplicaSet.from_addresses(config.addresses)
            if config.addresses
            else load_initial_replicas(
                Path(config.bundle_directory), self._bundle, Path(config.state_directory)
            )
        )
        self._address = self.bundle_replicas.addresses[int(self._bundle.identity.name)]
        self._gateways: list[Connection] = []
        self._is_trainer_used = self._has_trainer_started = False
        self._trainer_exit_deadline: float | None = None
        """Set from the closing of a used trainer's connection until its successor's is open."""
        self._held_requests: list[TrainerRequest] = []
        self._ending_training_passes: dict[int, EndTrainingPass] = {}
        """The requests that no trainer has answered yet, by training pass."""
        client_count = len(self._bundle.clients)
        self.gateway_count = config.gateway_count or count_gateways(client_count, count_usable_cores())

    async def serve(self, state: ClusterState) -> None:
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            self._loop.add_signal_handler(signal_number, self._end, None)
        await _attach_children([*self._start_workers(), self._start_consensus()])
        roster = [(client.name, client.serial) for client in self._bundle.clients]
        certificates = load_certificate_tracker(Path(self._config.bundle_directory))
        self._coordinator = Coordinator(int(self._bundle.identity.name), state, roster, self, certificates)
        loss_file = AcceptedLossFile(Path(self._config.state_directory))
        recorder = self._coordinator.operator_requests.recovery_losses
        recorder.restore_losses(loss_file.read_losses(), loss_file.write_losses)
        self._resume_reading()
        gc.freeze()
        await self._run_timers()
        if exited := self._ended.result():
            exit_code = await asyncio.to_thread(exited.process.wait)
            if exit_code != -signal.SIGTERM:  # A service manager may signal every process at once.
                raise GpslError(
                    f"the {exited.name} process exited with code {exit_code}; see the lines above"
                )

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    def get_wall_time(self) -> float:
        return time.time()

    def read_cpu_time(self, process_name: str) -> float:
        return read_cpu_time(self._children[process_name][0].process.pid)

    def send_to_consensus(self, message: ApplicationMessage) -> None:
        self._consensus.send(message)

    def send_to_trainer(self, request: TrainerRequest) -> None:
        if isinstance(request, Prepare):
            self._held_requests.clear()  # A replay of the ledger passes many runs.
            if self._is_trainer_used and self._trainer_exit_deadline is None:
                self._trainer_exit_deadline = self.get_time() + TRAINER_EXIT_TIMEOUT_S
                self._trainer.on_close = lambda _: None
                self._trainer.abort()
            self._is_trainer_used = True
        elif isinstance(request, EndTrainingPass):
            self._ending_training_passes[request.training_pass] = request
        if self._trainer_exit_deadline is None:
            self._trainer.send(request)
        elif not isinstance(request, EndTrainingPass):
            self._held_requests.append(request)

    def send_to_gateway(self, gateway: int, command: GatewayCommand) -> None:
        is_chain_needed = not isinstance(command, ObserveClients | ReplyToOperator | Roster)
        if is_chain_needed and (self._chains.problem or self._held_commands):
            self._held_commands.append((gateway, command))
        elif isinstance(command, Barrier | ChainExtended):  # They must not delay a proposal or a request.
            self._deferred_commands.setdefault(gateway, []).append(command)
        else:
            self._gateways[gateway].send(*self._deferred_commands.pop(gateway, ()), command)

    def read_blob(self, digest: bytes) -> bytes:
        return read_blob(self._files.consensus_directory, digest)

    def read_task_file(self, path: str) -> bytes:
        return Path(path).read_bytes()

    def hash_task_file(self, path: str) -> bytes:
        return hash_file(Path(path))

    def read_entries(self, first_index: int, last_index: int | None) -> Iterator[Entry]:
        return read_entries(self._files.consensus_directory, first_index, last_index)

    def write_links(self, run_id: bytes, first_index: int, links: bytes) -> None:
        self._chains.write_links(run_id, first_index, links)

    def _retry_chain_writes(self) -> None:
        self._chains.retry_writes()
        self._coordinator.health.storage_problem = self._chains.problem
        while self._held_commands and not self._chains.problem:
            gateway, command = self._held_commands.popleft()
            self._gateways[gateway].send(*self._deferred_commands.pop(gateway, ()), command)

    def _process_changes(self) -> None:
        self._coordinator.process_changes()
        while self._deferred_commands:
            gateway, commands = self._deferred_commands.popitem()
            self._gateways[gateway].send(*commands)

    def _start_consensus(self) -> tuple[Child, Connection]:
        config, bundle = self._config, self._bundle
        consensus_config = ConsensusConfig(
            int(bundle.identity.name),
            self.bundle_replicas,
            (config.listen_host, self._address.peer_port),
            str(self._files.consensus_directory),
            config.bundle_directory,
            bundle.election_timeout_ms,
        )
        self._consensus = self._start_child(
            "consensus",
            "gpsl.consensus.process:serve_consensus",
            consensus_config,
            [],
            ConsensusOutput,
            self._handle_consensus_output,
        )
        return self._children["consensus"]

    def _handle_consensus_output(self, output: ConsensusOutput) -> None:
        self._coordinator.handle_consensus_output(output)
        if isinstance(output, ReplicasChanged) and not self._config.addresses:
            store_removals(Path(self._config.bundle_directory), self._bundle, self._coordinator.replicas)

    def _start_trainer(self) -> None:
        config = self._config
        packages = PackageConfig(
            config.bundle_directory, str(Path(config.state_directory, TASK_DIRECTORY_NAME))
        )
        worker_port = None
        if config.worker_port:
            worker_port = WorkerPort(config.listen_host, config.worker_port, config.bundle_directory)
        self._trainer = self._start_child(
            "trainer",
            "gpsl.replica.trainer.process:serve_trainer",
            TrainerConfig(
                self._config.device,
                str(self._files.consensus_directory),
                self._arena.descriptor,
                packages=None if config.uses_local_task else packages,
                worker_port=worker_port,
            ),
            [self._arena.descriptor],
            TrainerReply,
            self._handle_trainer_reply,
        )
        self._has_trainer_started, self._trainer.on_close = False, self._handle_trainer_close

    def _handle_trainer_close(self, _: Exception | None) -> None:
        """A Task can end its process, and would end each restarted replica too."""
        if not (self._has_trainer_started and self._is_trainer_used):
            self._end(self._children["trainer"][0])

    def _report_trainer_exit(self) -> None:
        """A trainer's own children may keep its socket open, so this polls the process."""
        if self._has_trainer_started and self._is_trainer_used and self._trainer_exit_deadline is None:
            exit_code = self._children["trainer"][0].process.poll()
            if exit_code is not None and not self._ended.done():
                self._coordinator.handle_trainer_exit(exit_code)

    def _handle_trainer_reply(self, reply: TrainerReply) -> None:
        if isinstance(reply, TrainingPassEnded):
            del self._ending_training_passes[reply.training_pass]
        self._has_trainer_started |= isinstance(reply, TrainerStarted)
        self._coordinator.handle_trainer_reply(reply)

    async def _replace_exited_trainer(self, exit_deadline: float) -> None:
        """Start a new trainer once the used one has exited.

        Until the used trainer has exited, it may write to the arena, and it holds the device's memory.
        """
        process = self._children["trainer"][0].process
        if process.poll() is not None:
            self._start_trainer()
            await _attach_children([self._children["trainer"]])
            self._trainer.transport.resume_reading()
            self._trainer.send(*self._ending_training_passes.values(), *self._held_requests)
            self._trainer_exit_deadline, self._held_requests = None, []
        elif self.get_time() > exit_deadline:
            process.kill()

    def _start_workers(self) -> list[tuple[Child, Connection]]:
        config = self._config
        for listener in open_listeners(config.listen_host, self._address.client_port):
            listener.close()  # SO_REUSEPORT alone would share the port with another replica.
        self._gateways, arena = [], self._arena.descriptor
        self._held_commands.clear()
        self._deferred_commands.clear()
        self._start_trainer()
        for index in range(self.gateway_count):
            with ExitStack() as stack:
                listeners = open_listeners(config.listen_host, self._address.client_port, reuses_port=True)
                descriptors = [stack.enter_context(listener).fileno() for listener in listeners]
                gateway_config = GatewayConfig(
                    descriptors,
                    config.bundle_directory,
                    config.state_directory,
                    arena,
                    str(self._prefetch_directory),
                    self._row_descriptor,
                    count_max_dirty_bytes(self.gateway_count),
                )
                connection = self._start_child(
                    f"gateway-{index}",
                    "gpsl.replica.gateway.process:serve_gateway",
                    gateway_config,
                    [*descriptors, arena, self._row_descriptor],
                    GatewayEvents,
                    functools.partial(self._handle_gateway_events, index),
                )
            self._gateways.append(connection)
        return self._list_workers()

    def _list_workers(self) -> list[tuple[Child, Connection]]:
        return [entry for name, entry in self._children.items() if name != "consensus"]

    async def _restart_workers(self) -> None:
        logger.error("restarting the trainer and the gateways: %s", self._coordinator.health.problem)
        self._consensus.transport.pause_reading()  # The coordinator would send the new workers old requests.
        for child, connection in self._list_workers():
            connection.on_close = lambda _: None
            connection.abort()
            await asyncio.to_thread(child.kill)
        await _attach_children(self._start_workers())
        self._is_trainer_used, self._trainer_exit_deadline, self._ending_training_passes = False, None, {}
        self._coordinator.handle_worker_restart()
        self._resume_reading()

    def _resume_reading(self) -> None:
        for _, connection in self._children.values():
            connection.transport.resume_reading()
        self._schedule_processing()

    def _kill_children(self) -> None:
        for child, _ in self._children.values():
            child.kill()

    def _start_child(
        self,
        name: str,
        function_name: str,
        config: ConsensusConfig | TrainerConfig | GatewayConfig,
        descriptors: list[int],
        message_type: Any,
        handler: Callable[[Any], None],
    ) -> Connection:
        def handle_message(message: Any) -> None:
            try:
                handler(message)
            except OSError as error:
                raise GpslError(f"cannot use {self._config.state_directory}: {error}") from error
            self._schedule_processing()

        if name in self._buffer_channels:  # A replaced child's unread buffers may hold a model's state.
            self._buffer_channels[name].close()
        buffers, child_end = BufferChannel.create_pair()
        self._buffer_channels[name] = buffers
        with child_end:
            config.buffer_descriptor = child_end.fileno()
            child = start_child(name, function_name, config, [*descriptors, child_end.fileno()])
        connection = Connection(
            buffers.build_decoder(message_type), handle_message, lambda _: self._end(child)
        )
        connection.encoder = buffers
        self._children[child.name] = child, connection
        return connection

    def _handle_gateway_events(self, gateway: int, batch: GatewayEvents) -> None:
        self._coordinator.handle_gateway_events(gateway, batch.events)

    async def _run_timers(self) -> None:
        coordinator, collector = self._coordinator, None
        if self._config.metrics_address:
            from gpsl.replica.metrics import StatusCollector

            collector = StatusCollector(coordinator.get_status(), self._bundle.expires_at)
            collector.start_server(*self._config.metrics_address)
        saved_index, saved_at = coordinator.state.applied_index, self.get_time()
        saving: asyncio.Future[None] | None = None
        while not self._ended.done():
            await asyncio.wait([self._ended], timeout=TICK_INTERVAL_S)
            self._retry_chain_writes()
            self._report_trainer_exit()
            coordinator.handle_tick()
            if coordinator.health.needs_worker_restart:
                await self._restart_workers()
            elif self._trainer_exit_deadline is not None:
                await self._replace_exited_trainer(self._trainer_exit_deadline)
            self._schedule_processing()
            if collector:
                collector.status = coordinator.get_status()
            is_due = (
                coordinator.state.applied_index > saved_index
                and self.get_time() > saved_at + SNAPSHOT_INTERVAL_S
            )
            if is_due and (saving is None or saving.done()):
                saved_index, saved_at = coordinator.state.applied_index, self.get_time()
                saving = self._loop.run_in_executor(
                    None, self._files.save_snapshot, coordinator.state.encode_snapshot()
                )

    def _end(self, exited_child: Child | None) -> None:
        if not self._ended.done():
            self._ended.set_result(exited_child)


def _open_prefetch_directory(config: ReplicaConfig, stack: ExitStack) -> Path:
    """Delete its rows now and at the exit: their keys exist only in the processes that stored them."""
    state_directory = Path(config.state_directory)
    directory = Path(config.prefetch_directory or state_directory / PREFETCH_DIRECTORY).absolute()
    if config.prefetch_directory:
        try:
            create_directory(directory, 0o700)
            if not directory.samefile(state_directory):
                stack.enter_context(lock_directory(directory))
        except OSError as error:
            raise GpslError(f"cannot use --prefetch-dir {directory}: {error.strerror}") from error

    def delete_rows() -> None:
        with suppress(OSError):  # The store then reports the disk's problem, and uses memory.
            DiskFiles(directory).delete_all_files()

    delete_rows()
    stack.callback(delete_rows)
    return directory


async def _attach_children(children: list[tuple[Child, Connection]]) -> None:
    """Connect the child processes. Their messages wait until the coordinator is ready for them."""
    for child, connection in children:
        connection.on_open = functools.partial(lambda opened: opened.transport.pause_reading(), connection)
        await attach_local_socket(child.socket, connection)


async def _retry_disk_errors(operation: Callable[[], T]) -> T:
    is_reported = False
    while True:
        try:
            return operation()
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EIO, errno.EROFS):
                raise
            if not is_reported:
                logger.error("disk operations fail and are retried; free space or repair the disk: %s", error)
            is_reported = True
        await asyncio.sleep(TICK_INTERVAL_S)
