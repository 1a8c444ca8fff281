"""`gpsl worker`: relays the requests of every replica's trainer to one host process, over mutual TLS.

One thread serves each replica. Only a leader sends passes, but a deposed one may still send a request, so a
round is served only for the connection that has begun the pass.
"""

import contextlib
import logging
import queue
import socket
import threading
import time
from pathlib import Path
from typing import NoReturn

import msgspec

from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.packages.archive import TASK_DIRECTORY_NAME
from gpsl.errors import GpslError
from gpsl.replica.messages.trainer_messages import PackageConfig
from gpsl.replica.trainer.shards import messages
from gpsl.replica.trainer.shards.channel import CHANNEL_ERRORS, Channel
from gpsl.replica.trainer.shards.host_process import HostProcess
from gpsl.storage.files import create_directory, lock_directory
from gpsl.transport.dialing import Address, configure_stream
from gpsl.transport.tls import build_client_context

logger = logging.getLogger(__name__)

HEARTBEAT_INTERVAL_S = 0.25
RECONNECT_DELAY_S = 0.5
FAILURE_DELAY_S = 10.0
"""After a failure or a refusal. A worker that fails again would cost the leader a step each time."""
SEND_TIMEOUT_S = 5.0
"""Also of a handshake. While a paused leader does not read a reply, the host serves no other replica."""


class WorkerConfig(msgspec.Struct):
    bundle_directory: str
    state_directory: str
    """It holds only the files of the run's Task package."""
    addresses: list[Address]
    """The worker port of each replica."""
    device: str = "cpu"


def serve_worker(config: WorkerConfig, parent_socket: socket.socket | None = None) -> None:
    """Serve until a signal ends the process."""
    directory = Path(config.state_directory).absolute()
    with contextlib.ExitStack() as stack:
        try:
            create_directory(directory, 0o700)
            stack.enter_context(lock_directory(directory))
        except OSError as error:
            raise GpslError(f"cannot use --state-dir {directory}: {error.strerror}") from error
        worker = _Worker(config, PackageConfig(config.bundle_directory, str(directory / TASK_DIRECTORY_NAME)))
        errors: queue.SimpleQueue[BaseException] = queue.SimpleQueue()

        def run_thread(address: Address) -> None:
            try:
                worker.serve_replica(address)
            except BaseException as error:
                errors.put(error)

        for address in config.addresses:
            threading.Thread(target=run_thread, args=[address], daemon=True).start()
        raise errors.get()


class _Worker:
    def __init__(self, config: WorkerConfig, packages: PackageConfig) -> None:
        self._context = build_client_context(load_bundle(Path(config.bundle_directory), "worker").credentials)
        self._device, self._packages = config.device, packages
        self._lock = threading.Lock()
        """Guards the other attributes, and the host's reply until it is sent."""
        self._host: HostProcess | None = None
        self._ready: messages.Ready | None = None
        self._pass_owner: Channel | None = None

    def serve_replica(self, address: Address) -> NoReturn:
        name, last_problem = f"the replica at {address[0]}:{address[1]}", ""
        while True:
            delay_s = RECONNECT_DELAY_S
            try:
                with socket.create_connection(address, SEND_TIMEOUT_S) as stream:
                    configure_stream(stream)
                    with self._context.wrap_socket(stream) as tls_stream:
                        self._serve_connection(Channel(tls_stream, messages.Request), name)
            except ConnectionRefusedError:
                problem = "it is down, or has no run with training.trainer_shards"
            except CHANNEL_ERRORS as error:
                problem = str(error) or "it has closed the connection"
            except GpslError as error:
                problem, delay_s = str(error), FAILURE_DELAY_S
            if problem != last_problem:
                logger.log(
                    logging.ERROR if delay_s == FAILURE_DELAY_S else logging.INFO, "%s: %s", name, problem
                )
            last_problem = problem
            time.sleep(delay_s)

    def _serve_connection(self, channel: Channel, name: str) -> NoReturn:
        host = None
        while True:
            channel.stream.settimeout(None)
            request = channel.receive_message()
            channel.stream.settimeout(SEND_TIMEOUT_S)
            while not self._lock.acquire(timeout=HEARTBEAT_INTERVAL_S):
                channel.send_message(messages.Heartbeat())
            try:
                if isinstance(request, messages.Setup):
                    reply = self._prepare_host(request, channel)
                    host = self._host
                elif host is None or host is not self._host:
                    raise ConnectionError("the host's process was replaced")
                else:
                    reply = self._run_round(host, request, channel)
                if isinstance(reply, messages.Failure):
                    self._stop_host()
                    with contextlib.suppress(OSError):
                        channel.send_message(reply)
                    raise GpslError(reply.detail)
                channel.send_message(reply)
            finally:
                self._lock.release()
            if isinstance(reply, messages.Ready):
                logger.info("ready to compute shards for %s", name)

    def _prepare_host(self, setup: messages.Setup, channel: Channel) -> messages.Reply:
        if not (self._host and self._ready and self._host.settings == setup.settings):
            self._stop_host()
            self._host = HostProcess(
                setup, self._device, self._packages if setup.package is not None else None
            )
            if not isinstance(reply := _wait_for_reply(self._host, channel), messages.Ready):
                return reply
            self._ready = reply
        return self._ready

    def _run_round(self, host: HostProcess, request: messages.Request, channel: Channel) -> messages.Reply:
        if isinstance(request, messages.Refusal):
            return messages.Failure(f"it refuses this worker: {request.detail}")
        if isinstance(request, messages.BeginPass):
            self._pass_owner = channel
        elif channel is not self._pass_owner:
            raise ConnectionError("another replica has begun a pass")
        with contextlib.suppress(OSError):  # `_wait_for_reply` reports the exit.
            host.channel.send_message(request)
        return _wait_for_reply(host, channel)

    def _stop_host(self) -> None:
        if self._host:
            self._host.close()
        self._host = self._ready = None


def _wait_for_reply(host: HostProcess, replica: Channel) -> messages.Reply:
    """The reply is read even if `replica` is lost meanwhile, so that the host can serve another one."""
    try:
        while not host.channel.wait_until_readable(HEARTBEAT_INTERVAL_S):
            try:
                replica.send_message(messages.Heartbeat())
            except OSError:
                break
        return host.channel.receive_message()  # type: ignore[no-any-return]
    except CHANNEL_ERRORS:
        return messages.Failure("the worker's host process has exited", is_exit=True)
