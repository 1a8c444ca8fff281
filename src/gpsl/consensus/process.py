"""The consensus process: runs a `Replica` on real sockets, files, threads and time."""

import asyncio
import logging
import os
import signal
import socket
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from queue import SimpleQueue
from random import Random
from typing import Any, cast

import msgspec

from gpsl.consensus.deferred_call import DeferredCall
from gpsl.consensus.disk_queue import DiskQueue
from gpsl.consensus.environment import Limits
from gpsl.consensus.interface import ApplicationMessage, ConsensusOutput
from gpsl.consensus.log_segments import LOG_DIRECTORY
from gpsl.consensus.network import PeerNetwork
from gpsl.consensus.recovery.startup import Startup
from gpsl.consensus.recovery.stored_state import StoredState
from gpsl.consensus.replica import Replica
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.heap import MIN_MAPPED_BYTES, reuse_freed_buffers, share_heap_among_threads
from gpsl.memory_files import allocate_buffer
from gpsl.processes import read_cpu_time
from gpsl.storage.blobs import BLOB_DIRECTORY
from gpsl.storage.files import LocalFileSystem, StorageError, create_directory, lock_directory
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.framing import FrameError
from gpsl.transport.shared_buffer import BufferChannel
from gpsl.transport.tls import Credentials

logger = logging.getLogger(__name__)

TICKS_PER_ELECTION_TIMEOUT = 40
WATCH_INTERVAL_S = 0.25
DISK_THREAD_COUNT = 16
RETAINED_HEAP_BYTES = 64 * 2**20
"""Page faults for the chunks of each new blob would take a third of a follower's event loop."""

Job = Callable[[], None]


class ConsensusConfig(msgspec.Struct):
    replica_id: int
    replicas: ReplicaSet
    """The bundle's set. The log may have a later one."""
    listen_address: tuple[str, int]
    directory: str
    bundle_directory: str
    election_timeout_ms: int
    buffer_descriptor: int = -1


async def serve_consensus(config: ConsensusConfig, application_socket: socket.socket) -> None:
    """Replicate for the application at the other end of `application_socket`, until that socket closes."""
    directory = Path(config.directory)
    with ExitStack() as stack:
        try:
            for name in (LOG_DIRECTORY, BLOB_DIRECTORY):
                create_directory(directory / name)
            stack.enter_context(lock_directory(directory))
            LocalFileSystem(directory.parent).sync("")
        except OSError as error:
            raise StorageError(f"cannot open the replica directory {directory}: {error}") from error
        start_job = stack.enter_context(_run_disk_threads())
        await _ReplicaDriver(config, start_job).serve(application_socket)


@contextmanager
def _run_disk_threads() -> Iterator[Callable[[Job], None]]:
    """Yield a function that starts a job. A `Future` for each job adds 0.1 to 0.2 ms to a commit."""
    jobs: SimpleQueue[Job | None] = SimpleQueue()
    share_heap_among_threads()
    reuse_freed_buffers(RETAINED_HEAP_BYTES)

    def run_jobs() -> None:
        while (job := jobs.get()) is not None:
            job()
            del job  # An idle thread must not keep a blob in memory.

    with ThreadPoolExecutor(DISK_THREAD_COUNT, "disk") as threads:
        try:
            for _ in range(DISK_THREAD_COUNT):
                threads.submit(run_jobs)
            yield jobs.put
        finally:
            for _ in range(DISK_THREAD_COUNT):
                jobs.put(None)


class _ReplicaFileSystem(LocalFileSystem):
    def read(self, path: str, max_bytes: int | None = None) -> bytes:
        """Return a large blob as a view of a `LargeBuffer`, since freeing `bytes` holds the GIL."""
        if max_bytes or not path.startswith(BLOB_DIRECTORY) or self.get_size(path) < MIN_MAPPED_BYTES:
            return super().read(path, max_bytes)
        buffer = memoryview(allocate_buffer(self.get_size(path)))
        with open(self._prefix + path, "rb") as file:
            return cast(bytes, buffer[: file.readinto(buffer)])


class _ReplicaDriver:
    """The replica's executor and application link. An exception in any event ends `serve`."""

    def __init__(self, config: ConsensusConfig, start_job: Callable[[Job], None]) -> None:
        self._config = config
        self._start_job = start_job
        self._loop = asyncio.get_running_loop()
        self._finished: asyncio.Future[None] = self._loop.create_future()
        # One call for all events of an event loop iteration batches writes and replies.
        self._schedule_processing = DeferredCall(lambda: self._call_handler(self._process_changes)).schedule
        self._unstarted_jobs: list[Job] = []
        self._election_timeout_s = config.election_timeout_ms / 1000
        self._application = Connection(
            BufferChannel(config.buffer_descriptor).build_decoder(ApplicationMessage),
            lambda message: self._run_event(self._replica.handle_application_message, message),
            lambda error: self._finish(error if isinstance(error, FrameError) else None),
        )
        self._application.on_resume = self._schedule_processing
        self._network = PeerNetwork(
            config.replica_id,
            config.replicas,
            Credentials.from_directory(Path(config.bundle_directory)),
            self._election_timeout_s,
            lambda peer_id, message: self._run_event(self._replica.handle_peer_message, peer_id, message),
            lambda peer_id: self._run_event(self._replica.handle_disconnect, peer_id),
            self._schedule_processing,
        )
        self._file_system, self._disk = _ReplicaFileSystem(Path(config.directory)), DiskQueue(self)
        self._replica: Startup | Replica = Startup(
            config.replica_id,
            config.replicas,
            self._file_system,
            self._disk,
            self._network,
            self,
            Limits(),
            self._start_replica,
        )

    async def serve(self, application_socket: socket.socket) -> None:
        try:
            await self._network.start(self._config.listen_address)
            await attach_local_socket(application_socket, self._application)
            self._tick(time.monotonic())
            self._watch_parent(os.getppid())
            await self._finished
        finally:
            self._finish(None)
            self._network.close()
            self._application.close()

    def submit(self, job: Callable[[], Any], on_done: Callable[[Any], None]) -> None:
        def run_job() -> None:
            try:
                outcome = job()
            except Exception as error:
                outcome = error
            self._loop.call_soon_threadsafe(self._run_event, on_done, outcome)

        self._unstarted_jobs.append(run_job)

    def send_output(self, output: ConsensusOutput) -> None:
        self._application.send(output)

    def can_send_output(self) -> bool:
        return self._application.can_send()

    def _start_replica(self, state: StoredState) -> Replica:
        config = self._config
        self._replica = Replica(
            config.replica_id,
            state,
            self._file_system,
            self._disk,
            self._network,
            self,
            Random(),
            Limits(),
        )
        return self._replica

    def _tick(self, previous_time: float) -> None:
        if not self._finished.done():
            now = time.monotonic()
            self._loop.call_later(self._election_timeout_s / TICKS_PER_ELECTION_TIMEOUT, self._tick, now)
            elapsed_timeouts = (now - previous_time) / self._election_timeout_s
            self._run_event(self._network.tick, elapsed_timeouts)
            self._run_event(self._replica.tick, elapsed_timeouts)

    def _watch_parent(self, process_id: int) -> None:
        if not self._finished.done():
            self._loop.call_later(WATCH_INTERVAL_S, self._watch_parent, process_id)
            replica, cpu_time = self._replica, read_cpu_time(process_id)
            if isinstance(replica, Replica) and replica.watch_application(cpu_time, WATCH_INTERVAL_S):
                logger.error("killing the hung coordinator process, so that the replica can be restarted")
                os.kill(process_id, signal.SIGKILL)

    def _run_event(self, handler: Callable[..., None], *arguments: Any) -> None:
        self._call_handler(handler, *arguments)
        self._schedule_processing()

    def _process_changes(self) -> None:
        self._replica.process_changes()
        if isinstance(self._replica, Replica):
            self._network.set_blob_reception(not self._replica.log.blobs.is_backlogged)
        # Jobs start after the sends: TLS releases the GIL for every 16 KB, and a disk thread would take it.
        for job in self._unstarted_jobs:
            self._start_job(job)
        self._unstarted_jobs.clear()

    def _call_handler(self, handler: Callable[..., None], *arguments: Any) -> None:
        if not self._finished.done():
            try:
                handler(*arguments)
            except Exception as error:
                self._finish(error)

    def _finish(self, error: Exception | None) -> None:
        if self._finished.done():
            return
        if error is None:
            self._finished.set_result(None)
        else:
            self._finished.set_exception(error)
