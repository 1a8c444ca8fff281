"""Runs a client on sockets and timers. It only dials out, and keeps a connection to every replica."""

import asyncio
import contextlib
import hashlib
import logging
import math
import random
import secrets
import ssl
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, cast

import msgspec
import torch

from gpsl.client.chain_files import read_chain_heads
from gpsl.client.connection.job_queue import JobQueue
from gpsl.client.connection.load_reporter import LoadReporter, LoadTimer
from gpsl.client.connection.protocol import (
    EARLY_LOAD_PRIORITY,
    VALIDATION_PRIORITY,
    ClientProtocol,
    Priority,
    Worker,
)
from gpsl.client.connection.replica_addresses import ReplicaAddresses
from gpsl.client.datasets.sample_list import derive_salt
from gpsl.client.loaders.parallel_loads import stop_idle_processes
from gpsl.client.package_store import PackageStore
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.passes.pass_cache import PassCache
from gpsl.client.policy import ClientPolicy
from gpsl.client.records import find_other_served_run
from gpsl.client.shared_task import ClientScope, SharedTask
from gpsl.client.task_scope import TaskScopeProxy, call_task_code, call_with_running_loop
from gpsl.client.worker import ClientWorker
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.data.pixel_cache import keep_recent_pixels
from gpsl.deployment.revocation_file import RevocationFile
from gpsl.errors import ConfigurationError, GpslError
from gpsl.model.loading import import_task_class
from gpsl.model.task import ClientContext
from gpsl.model.task_data import find_own_file
from gpsl.model.task_modules import TASK_MODULES
from gpsl.protocol import client_messages as wire
from gpsl.protocol.masking import GradientMasker
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.settings import ClusterSettings
from gpsl.source_code import CACHED_DIGEST, describe_code_difference, describe_data_difference, hash_file
from gpsl.transport.compression import CpuBudget, FrameCodec
from gpsl.transport.connection import Connection
from gpsl.transport.dialing import Connector
from gpsl.transport.heartbeat import HeartbeatTimer
from gpsl.transport.key_agreement import KeyAgreement
from gpsl.transport.silence import SilenceTimer
from gpsl.transport.tls import Credentials, build_client_context, get_peer_identity
from gpsl.working_directory import WorkingDirectory

logger = logging.getLogger(__name__)

TIME_SLICE_S = 0.002
MIN_BLOCKING_SLICE_S = 0.02
CONNECT_TIMEOUT_S = 20.0
MIN_RETRY_DELAY_S = 0.1
MAX_RETRY_DELAY_S = 4.0
MIN_UPLOAD_BACKLOG_BYTES = 2**18
BACKLOG_POLL_INTERVAL_S = 0.01
HOURS_CHECK_INTERVAL_S = 1.0
MAX_LOADER_IDLE_S = 120.0

_decoder = msgspec.msgpack.Decoder(wire.GatewayMessage)


class ComputeResources:
    """The job queue and the model that the clients of one process share."""

    def __init__(
        self, device: torch.device, has_own_host: bool = False, policy: ClientPolicy | None = None
    ) -> None:
        keep_recent_pixels()
        self._policy = policy
        self._device = device
        self._has_own_host = has_own_host
        self._engine: tuple[object, ClientEngine] | None = None
        self._jobs = JobQueue(time.monotonic)
        self.backlog_until = 0.0
        """The time until which received messages may have waited for a long slice: its end plus its
        duration."""
        self._loop = asyncio.get_running_loop()
        self.load_timer = LoadTimer(self._loop)
        self.get_heartbeat_interval_s: Callable[[], float] = lambda: math.inf
        """`gpsl run set` can change it, so each client that opens a worker supplies its own."""
        self.directory = WorkingDirectory()
        """Where the Task's import, constructor and builders have left the process."""
        self.shared_task = SharedTask()

    def get_engine(self, announcement: wire.Announcement) -> ClientEngine:
        if self._engine is None or self._engine[0] != announcement.task_key:
            _check_task_code(announcement)
            with self.shared_task.suspend_clients():
                engine = ClientEngine(
                    announcement.settings, self._device, PassCache(self._has_own_host), self._policy
                )
                if not self._has_own_host:
                    engine.share_task(self.shared_task)
            engine.on_progress = self._report_progress
            engine.loader_process_count = engine.policy.count_loader_processes()
            self._engine = announcement.task_key, engine
        return self._engine[1]

    def _report_progress(self) -> None:
        """A chunk or a check that loads slowly sends no heartbeat, however many samples it completes."""
        if self.load_timer.measure_blocking_s() >= (interval_s := self.get_heartbeat_interval_s()):
            call_with_running_loop(self._loop, lambda: self.load_timer.report_blocking(interval_s))

    def schedule_job(self, priority: Priority, job: Iterator[None]) -> None:
        if not self._jobs:
            self._loop.call_soon(self._run_jobs)
        self._jobs.add_job(priority, job)

    def _run_jobs(self) -> None:
        """Run for one time slice, then let the event loop move frames and deliver more urgent requests."""
        started_at, slice_s = time.monotonic(), TIME_SLICE_S
        while (elapsed_s := time.monotonic() - started_at) < slice_s and self._jobs:
            if self._jobs.run_chunk() == EARLY_LOAD_PRIORITY:  # Any request that has arrived is more urgent.
                slice_s = 0.0
        if elapsed_s > MIN_BLOCKING_SLICE_S:
            self.backlog_until = started_at + 2 * elapsed_s
        if self._jobs:
            self._loop.call_soon(self._run_jobs)


@dataclass(frozen=True)
class ClientConfig:
    context: ClientContext
    credentials: Credentials
    replicas: ReplicaSet
    task_name: str
    """The only installed Task that this client runs, whatever a coordinator asks for."""
    state_directory: Path
    records_directory: Path
    syncs_records: bool = True
    """Off only in a simulation, where hundreds of clients would queue behind each other's fsyncs."""
    max_mbit_per_s: float | None = None
    policy: ClientPolicy = field(default_factory=ClientPolicy)


class Dialer:
    """Opens a client's connections. A simulation substitutes one that delays them."""

    def __init__(self, connector: Connector | None = None) -> None:
        self._connector = connector or Connector()
        self._compression_budget: CpuBudget | None = CpuBudget()

    def is_frozen(self, replica: int) -> bool:
        """Return whether a simulated fault blocks the traffic to `replica`."""
        return False

    def build_direct_dialer(self) -> "Dialer":
        """Return one that any thread's event loop can use, since it has no bandwidth limit and no delay."""
        return Dialer(self._connector.copy_without_limiter())

    def create_connection(
        self, replica: int, on_message: Callable[[Any], None], on_close: Callable[[Exception | None], None]
    ) -> Connection:
        return Connection(_decoder, on_message, on_close)

    async def open_connection(
        self, replica: int, address: tuple[str, int], context: ssl.SSLContext, connection: Connection
    ) -> None:
        connection.set_codec(FrameCodec(self._compression_budget))
        await self._connector.open_connection(address, connection, context, CONNECT_TIMEOUT_S)
        identity = get_peer_identity(connection.transport)
        if (identity.role, identity.name) != ("replica", str(replica)):
            connection.abort()
            raise GpslError(f"{address[0]}:{address[1]} does not have the certificate of replica {replica}")


@dataclass
class _ReplicaLink:
    connection: Connection
    silence: SilenceTimer = field(default_factory=SilenceTimer)


class ClientRunner:
    """Implements `gpsl.client.connection.protocol.ClientEnvironment`."""

    def __init__(
        self,
        config: ClientConfig,
        resources: ComputeResources,
        dialer: Dialer | None = None,
        on_failure: Callable[[Exception], None] = lambda _: None,
        process_id: int | None = None,
        packages: PackageStore | None = None,
    ) -> None:
        self.process_id = secrets.randbits(63) if process_id is None else process_id
        self._loop = asyncio.get_running_loop()
        self._scope: ClientScope | None = None
        self._tls_context = build_client_context(config.credentials)
        masker = GradientMasker(KeyAgreement(config.credentials, config.state_directory))
        self.protocol = ClientProtocol(
            config.context.client_id, self, masker, self.process_id, packages=packages
        )
        self.has_left = asyncio.Event()
        """Set when the departure that `protocol.announce_departure` asked for has committed."""
        self._config = config
        self._hours = config.policy.parse_hours()
        self._next_hours_check_at = 0.0
        self._task_digest = ""
        """The digest of the imported Task code, for `Hello`."""
        self._resources = resources
        self._dialer = dialer or Dialer()
        self._on_failure = on_failure
        self._recent_failures: deque[str] = deque(maxlen=len(config.replicas.addresses))
        self._worker: ClientWorker | None = None
        self._last_upload_bytes = 0
        self._deferred_jobs: list[tuple[Priority, Iterator[None]]] = []
        self._links: dict[int, _ReplicaLink] = {}
        interval_s = wire.get_heartbeat_interval_s(ClusterSettings().departure_timeout_s)
        self._timer = HeartbeatTimer(interval_s, self._handle_heartbeat_timer)
        ca_digest = hashlib.sha256(config.credentials.ca_path.read_bytes()).hexdigest()
        self._addresses = ReplicaAddresses(config.replicas, ca_digest, config.state_directory)
        self._revocations = RevocationFile(config.state_directory)
        self._load_reporter = LoadReporter(
            self._connect_directly, self._list_reachable_addresses, self.protocol.report_load
        )
        resources.load_timer.reporters.add(self._load_reporter)
        self._is_stopped = False
        self._failure_counts: Counter[int] = Counter()
        self._tasks: dict[int, asyncio.Task[None]] = {}
        for replica in self._addresses.replicas.addresses:
            self.reconnect(replica)

    def stop(self) -> None:
        """Close the connections without leaving the run."""
        self._is_stopped = True
        self._resources.load_timer.reporters.discard(self._load_reporter)
        self._timer.cancel()
        for task in self._tasks.values():
            task.cancel()
        for replica, link in list(self._links.items()):
            self.protocol.handle_disconnected(replica)
            link.connection.abort()

    def send(self, replica: int, message: wire.ClientMessage) -> None:
        if link := self._links.get(replica):
            link.connection.send(message)
            if isinstance(message, wire.ForwardReply) and not message.request_key.revision:
                row_count = len(message.request_key.positions) // INDEX_DTYPE.itemsize
                self._last_upload_bytes = (
                    len(message.activations) * row_count // (row_count - message.first_row)
                )

    def schedule_job(self, priority: Priority, job: Iterator[None]) -> None:
        self._enqueue_job(priority, job)

    def _enqueue_job(self, priority: Priority, job: Iterator[None]) -> None:
        if priority.is_upload and priority != VALIDATION_PRIORITY:  # Uploads may never leave the link idle.
            job = self._defer_upload(priority, job)
        self._resources.schedule_job(priority, self._run_until_stopped(job))

    def _run_until_stopped(self, job: Iterator[None]) -> Iterator[None]:
        """The queue outlives a stopped client, whose jobs must not write to its directories."""
        with contextlib.suppress(StopIteration):
            while not self._is_stopped:
                yield next(job)

    def get_silence_s(self, replica: int) -> float:
        return link.connection.get_silence_s() if (link := self._links.get(replica)) else math.inf

    def get_time(self) -> float:
        return time.monotonic()

    def was_recently_blocked(self) -> bool:
        return time.monotonic() < self._resources.backlog_until

    def reconnect(self, replica: int) -> None:
        if link := self._links.get(replica):
            link.connection.abort()
        elif not self._is_stopped:
            if task := self._tasks.get(replica):
                task.cancel()  # A handshake may have been cut.
            self._tasks[replica] = asyncio.create_task(self._keep_connected(replica))

    def open_worker(self, announcement: wire.Announcement) -> Worker:
        config, task_name = self._config, announcement.settings.training.task
        if task_name != config.task_name:
            raise ConfigurationError(
                f"the run uses task {task_name!r}, but this client is set up for {config.task_name!r}; "
                "restart it with --task to allow the other"
                + (
                    ', or with a --policy whose task_source is not "local"'
                    if announcement.settings.package
                    else ""
                )
            )
        if announcement.settings.has_first_run_order and (
            run_id := find_other_served_run(config.records_directory, announcement.run_id)
        ):
            raise ConfigurationError(
                f"this client has served run {run_id}, which the ledger lacks, and a repeated sample order "
                "could reveal its inputs; run `gpsl run stop`, and start the run again for a new order"
            )
        resources = self._resources
        engine = call_task_code(resources.directory, lambda: resources.get_engine(announcement))
        _check_data_files(announcement, config.context.data_dir)
        self._scope = self._scope or ClientScope(
            resources.shared_task, WorkingDirectory(resources.directory.path)
        )
        resources.get_heartbeat_interval_s = lambda: self._timer.interval_s
        worker = ClientWorker(
            engine,
            announcement,
            config.context,
            config.state_directory,
            config.records_directory,
            derive_salt(config.credentials.key_path.read_bytes()),
            config.syncs_records,
            lambda duration_s: call_with_running_loop(
                self._loop,
                lambda: resources.load_timer.add_load(
                    self._load_reporter, duration_s, self._timer.interval_s
                ),
            ),
            config.policy.allows_row_storage,
            is_within_hours=self._may_load_samples,
        )
        if self._worker:
            worker.adopt_datasets(self._worker)
        self._worker = worker
        return cast(Worker, TaskScopeProxy(worker, self._scope))

    def get_task_files(self) -> dict[str, bytes]:
        return TASK_MODULES.get_code(self._config.task_name).file_digests

    def report_failure(self, error: Exception) -> None:
        if str(error) not in self._recent_failures:
            self._recent_failures.append(str(error))
            logger.error("client %s: %s", self.protocol.name, error)
        self._on_failure(error)

    def _list_reachable_addresses(self) -> list[tuple[int, tuple[str, int]]]:
        return [
            (replica, address)
            for replica in self._addresses.replicas.addresses
            if not self._dialer.is_frozen(replica)
            for address in self._addresses.list_candidates(replica)
        ]

    async def _connect_directly(
        self, replica: int, address: tuple[str, int], on_event: Callable[[Any], None]
    ) -> Connection:
        dialer = self._dialer.build_direct_dialer()
        connection = dialer.create_connection(replica, on_event, on_event)
        await dialer.open_connection(replica, address, self._tls_context, connection)
        return connection

    def _defer_upload(self, priority: Priority, job: Iterator[None]) -> Iterator[None]:
        """Start a forward pass only when the last one's activations are mostly sent.

        Otherwise a backward reply, which a commit waits for, would queue behind every window in flight.
        """
        limit_bytes = max(MIN_UPLOAD_BACKLOG_BYTES, self._last_upload_bytes // 2)
        link = None if self.protocol.leader is None else self._links.get(self.protocol.leader)
        held_bytes = self.protocol.uploads.count_bytes_before(priority.window)
        if link and held_bytes + link.connection.get_unsent_bytes() > limit_bytes:
            if not self._deferred_jobs:
                asyncio.get_running_loop().call_later(BACKLOG_POLL_INTERVAL_S, self._retry_deferred_jobs)
            self._deferred_jobs.append((priority, job))
        else:
            yield from job

    def _retry_deferred_jobs(self) -> None:
        jobs, self._deferred_jobs = self._deferred_jobs, []
        for priority, job in jobs:  # A subclass's `schedule_job` would wrap `job` again at each retry.
            self._enqueue_job(priority, job)

    async def _keep_connected(self, replica: int) -> None:
        delay_s, last_errors = MIN_RETRY_DELAY_S, dict[tuple[str, int], str]()
        while candidates := self._addresses.list_candidates(replica):
            address = candidates[self._failure_counts[replica] % len(candidates)]
            started_at = time.monotonic()
            error = await self._serve_connection(replica, address)
            if error and repr(error) != last_errors.get(address):
                logger.info("client %s: no connection to %s:%d: %r", self.protocol.name, *address, error)
            last_errors[address] = repr(error)
            was_stable = time.monotonic() - started_at > MAX_RETRY_DELAY_S
            delay_s = (
                MIN_RETRY_DELAY_S
                if was_stable
                else min(2 * delay_s, MAX_RETRY_DELAY_S, self._timer.interval_s)
            )
            await asyncio.sleep(delay_s * _jitter.uniform(0.5, 1))

    async def _serve_connection(self, replica: int, address: tuple[str, int]) -> Exception | None:
        closed: asyncio.Future[Exception | None] = asyncio.get_running_loop().create_future()

        def handle_message(message: wire.GatewayMessage) -> None:
            if isinstance(message, wire.Announcement):
                self._apply_hours()
                self._timer.set_interval(
                    wire.get_heartbeat_interval_s(message.settings.cluster.departure_timeout_s)
                )
            elif isinstance(message, wire.HeartbeatInterval):
                self._timer.set_interval(message.interval_s)
            elif isinstance(message, wire.RevocationUpdate):
                self._revocations.add_list(message.signed)
            elif isinstance(message, wire.Admission) and self._addresses.add_report(message.replicas):
                for changed_replica in self._addresses.replicas.addresses.keys() ^ self._links.keys():
                    self.reconnect(changed_replica)  # This only disconnects a removed one.
            self.protocol.handle_message(replica, message)
            if self.protocol.has_left:
                self.has_left.set()

        def handle_close(error: Exception | None) -> None:
            with contextlib.suppress(asyncio.InvalidStateError):
                closed.set_result(error)

        connection = self._dialer.create_connection(replica, handle_message, handle_close)
        self._failure_counts[replica] += 1  # In advance, since `reconnect` may cancel the attempt.
        try:
            await self._dialer.open_connection(replica, address, self._tls_context, connection)
        except (OSError, GpslError) as error:
            return error
        if not self._addresses.list_candidates(replica):
            connection.abort()
            return GpslError(f"replica {replica} was removed during the handshake")
        self._failure_counts[replica] -= 1
        self._links[replica] = _ReplicaLink(connection)
        hello = msgspec.structs.replace(
            wire.HELLO,
            revocations=self._revocations.lists,
            task_digest=self._task_digest,
            training_hours=self._config.policy.training_hours,
            time_zone=self._config.policy.time_zone,
            allows_row_storage=self._config.policy.allows_row_storage,
            chain_heads=read_chain_heads(self._config.records_directory),
        )
        self.protocol.handle_connected(replica, hello)
        if self._config.max_mbit_per_s is None:
            connection.send(wire.PaddingRequest())
        try:
            return await closed
        finally:
            del self._links[replica]
            self.protocol.handle_disconnected(replica)

    def _may_load_samples(self) -> bool:
        """A worker asks before each sample while it blocks the event loop, and thus `_apply_hours`."""
        if (now := time.monotonic()) < self._next_hours_check_at:
            return True
        self._next_hours_check_at = now + HOURS_CHECK_INTERVAL_S
        return self.protocol.is_leaving or self._hours.find_next_start(time.time()) is None

    def _apply_hours(self) -> None:
        self.protocol.set_availability(self._hours.find_next_start(time.time()) is None)

    def _handle_heartbeat_timer(self) -> None:
        self._addresses.retry_failed_write()
        stop_idle_processes(MAX_LOADER_IDLE_S)
        self._apply_hours()
        for replica, link in list(self._links.items()):
            if link.silence.update_counter(link.connection.received_bytes) >= wire.SILENT_HEARTBEAT_LIMIT:
                link.connection.abort()
            link.connection.send(wire.Heartbeat())
            self.protocol.report_download_progress(replica, link.connection.received_bytes)
        self.protocol.handle_heartbeat_timer()
        if self._worker:  # A paused run sends no request for minutes.
            self._worker.observe_labels_files()


def _check_task_code(announcement: wire.Announcement) -> None:
    """The gateway checks each `Join`. Other code might fail before that, with an error that names no file."""
    task_name = announcement.settings.training.task
    import_task_class(task_name)
    digests = TASK_MODULES.get_code(task_name).file_digests
    if difference := describe_code_difference(digests, announcement.task_files):
        raise ConfigurationError(difference)


def _check_data_files(announcement: wire.Announcement, data_dir: Path | None) -> None:
    """The files of `data_dir` are the clinic's own, unless the Task's modules are there too."""
    if announcement.data_files is None:
        return
    task_name = announcement.settings.training.task
    files = TASK_MODULES.get_data_files(task_name)
    digests = {name: file.shared_digest for name, file in files.items()}
    if data_dir and not any(f.path.is_relative_to(data_dir) for f in TASK_MODULES.get_code(task_name).files):
        digests |= {name: CACHED_DIGEST for name, f in files.items() if f.path.is_relative_to(data_dir)}
    for name in announcement.data_files.keys() - digests.keys():  # A cache elsewhere may have replaced it.
        path = find_own_file(name, TASK_MODULES.get_code(task_name).files)
        if path and not (data_dir and path.resolve().is_relative_to(data_dir.resolve())):
            digests[name] = hash_file(path)
    if difference := describe_data_difference(digests, announcement.data_files):
        raise ConfigurationError(difference)


_jitter = random.Random()
"""The global generator is seeded for each request, which would make all clients retry in step."""
