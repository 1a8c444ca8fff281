"""The process of a deployed client.

It imports the Task once and serves one run. It restarts itself for the next run, for changed files when the
run has other code than it has served, to repeat a failed import, and when the package's approval is revoked.
So nothing of one run reaches the next.
"""

import asyncio
import dataclasses
import logging
import os
import signal
import time
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

import torch

from gpsl.client.connection.protocol import ClientProtocol, Priority, Worker
from gpsl.client.connection.runner import ClientConfig, ClientRunner, ComputeResources, Dialer
from gpsl.client.package_store import PackageStore
from gpsl.client.passes.decoding_meter import DECODING_METER
from gpsl.client.policy import PolicyError
from gpsl.client.records import read_client_names
from gpsl.client.restart import STOP_SIGNALS, RestartState, restart_process
from gpsl.client.task_scope import call_task_code
from gpsl.data.pixel_store import has_pixel_store
from gpsl.deployment.packages.signing import compute_package_id
from gpsl.errors import ConfigurationError, GpslError, TaskError
from gpsl.heap import retain_freed_memory
from gpsl.model.device_errors import is_device_usable
from gpsl.model.loading import import_task_class
from gpsl.model.task_modules import TASK_MODULES
from gpsl.processes import exit_with_parent
from gpsl.protocol import client_messages as wire
from gpsl.protocol.process_ids import create_process_id
from gpsl.release import RELEASE
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.settings import RunSettings
from gpsl.storage.files import create_directory, lock_directory
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.dialing import Connector
from gpsl.transport.signatures import Signer
from gpsl.working_directory import WorkingDirectory, get_start_directory

logger = logging.getLogger(__name__)

PROGRESS_LOG_INTERVAL_S = 60.0
EXPIRY_LOG_INTERVAL_S = 3600.0
MIN_OUTAGE_LOG_INTERVAL_S = 15.0
MAX_OUTAGE_LOG_INTERVAL_S = 600.0
IMPORT_RETRY_INTERVAL_S = 10.0
DECODING_REPORT_INTERVAL_S = 10.0
RESTART_DELAY_S = 0.05
"""Lets the event loop close the connections, and handle a stop signal that has already arrived."""
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class ProcessContext(NamedTuple):
    device: torch.device
    directory: WorkingDirectory
    """Where an import of the Task has left the process."""
    environment: dict[str, str]
    """The variables before any import of the Task."""
    restart_state: RestartState | None


class _LoggingRunner(ClientRunner):
    """Logs the client's progress, as the messages to the leader show it."""

    _next_progress_at = 0.0
    _uploaded_row_count = 0

    def send(self, replica: int, message: wire.ClientMessage) -> None:
        super().send(replica, message)
        match message:
            case wire.Join():
                logger.info(
                    "joined run %s; replica %d leads term %d", message.run_id.hex(), replica, message.term
                )
            case wire.Inventory():
                logger.info("reported %d samples for the next epoch", message.sample_count)
            case wire.ReturnRequest():
                logger.info("requested readmission to the current epoch")
            case wire.ValidationReply() if message.first_row == 0 and message.total_rows:
                logger.info("serving %d validation samples", message.total_rows)
            case wire.ForwardReply() if time.monotonic() >= self._next_progress_at:
                self._next_progress_at = time.monotonic() + PROGRESS_LOG_INTERVAL_S
                logger.info("sent the activations of window %d", message.request_key.window)
            case wire.RowPart():
                self._uploaded_row_count += len(message.indices) // INDEX_DTYPE.itemsize
                if time.monotonic() >= self._next_progress_at:
                    self._next_progress_at = time.monotonic() + PROGRESS_LOG_INTERVAL_S
                    logger.info("uploading rows: %d since this process started", self._uploaded_row_count)

    async def report_decoding(self) -> None:
        while True:
            await asyncio.sleep(DECODING_REPORT_INTERVAL_S)
            if (is_limit := DECODING_METER.finish_interval()) is not None:
                self.protocol.report_load(wire.DatasetLoaded(0.0, is_limit and not has_pixel_store()))

    async def report_outages(self) -> None:
        """A client cannot distinguish an outage from a cluster whose replicas have all been replaced."""
        had_link, next_report_at = False, 0.0
        while True:
            await asyncio.sleep(MIN_OUTAGE_LOG_INTERVAL_S)
            if self._links or self._is_stopped:
                next_report_at = 0.0
            elif not had_link and time.monotonic() >= next_report_at:
                next_report_at = time.monotonic() + MAX_OUTAGE_LOG_INTERVAL_S
                addresses = self._addresses.replicas.get_client_addresses().values()
                logger.error(
                    "no replica is reachable at %s, so a run will drop this client; check the network, or if "
                    "these replicas were removed, ask the operator for a bundle from `gpsl clients renew`",
                    ", ".join(f"{host}:{port}" for host, port in addresses),
                )
            had_link = bool(self._links)


class _SingleRunRunner(_LoggingRunner):
    """Stops, and sets `needs_restart`, when the Task needs a new import or the device has failed."""

    def __init__(self, config: ClientConfig, process: ProcessContext, dialer: Dialer) -> None:
        resources = ComputeResources(process.device, has_own_host=True, policy=config.policy)
        resources.directory, state = process.directory, process.restart_state
        self._packages = None
        if config.policy.task_source != "local":
            authority = Signer(config.credentials).authority
            self._packages = PackageStore(
                config.state_directory, authority, config.policy, len(config.replicas.target_ids)
            )
        process_id = state.session_process_id if state else _create_process_id(config.state_directory)
        super().__init__(config, resources, dialer, process_id=process_id, packages=self._packages)
        self.needs_restart = asyncio.Event()
        self._run_id: bytes | None = None
        self._is_revoked = False
        self._device, self._has_device_failed = process.device, False
        self._served_code: tuple[str, dict[str, bytes] | None] | None = None
        self._import_error: TaskError | None = None
        self._package_id: str | None = None
        """Set once `_install_task` has succeeded. It is empty for a run without a package."""
        if self._packages is None:
            self._import_task()

    def _install_task(self, packages: PackageStore, settings: RunSettings) -> None:
        """Import the run's package, or the installed Task if the run has none."""
        packages.install_task(settings)
        self._package_id = compute_package_id(settings)
        if self._package_id:
            logger.info("importing task %s from package %s", settings.training.task, self._package_id)
            self._resources.directory = WorkingDirectory(str(packages.task_directory))
            self._config = dataclasses.replace(self._config, task_name=settings.training.task)
        self._import_task()

    def _import_task(self) -> None:
        try:
            call_task_code(self._resources.directory, lambda: import_task_class(self._config.task_name))
            self._task_digest = TASK_MODULES.get_code(self._config.task_name).digest
        except TaskError as error:
            self._import_error = error
        self._import_retry_at = time.monotonic() + IMPORT_RETRY_INTERVAL_S

    def open_worker(self, announcement: wire.Announcement) -> Worker:
        if reason := self._find_restart_reason(announcement):
            if not os.path.isdir(get_start_directory()):
                raise ConfigurationError("its working directory is missing, so it cannot import the Task")
            logger.info("restarting, because %s", reason)
            self.stop()
            self.needs_restart.set()
            raise GpslError("the client restarts")
        if self._packages and self._package_id is None:
            self._install_task(self._packages, announcement.settings)
        self._run_id = announcement.run_id
        if self._import_error and announcement.settings.package and self._packages is None:
            raise PolicyError(
                'its policy has task_source = "local", and it cannot import an installed copy of the Task'
            ) from self._import_error
        if self._import_error:
            raise self._import_error
        worker = super().open_worker(announcement)
        self._served_code = announcement.code_key
        return worker

    def send(self, replica: int, message: wire.ClientMessage) -> None:
        if self._has_device_failed and not isinstance(message, wire.Problem):
            return  # The leader repeats its request, and would record a validation reply's error.
        if self._check_approval():  # Heartbeats check it for an idle client.
            super().send(replica, message)

    def schedule_job(self, priority: Priority, job: Iterator[None]) -> None:
        super().schedule_job(priority, self._run_while_approved(job))

    def _run_while_approved(self, job: Iterator[None]) -> Iterator[None]:
        with suppress(StopIteration):
            while self._check_approval():
                yield next(job)

    def _check_approval(self) -> bool:
        """Return whether the imported Task may still run. Only a restart ends all of its threads."""
        packages, package_id = self._packages, self._package_id
        if packages and package_id and not (self._is_revoked or packages.is_allowed(package_id)):
            logger.info("restarting, because the approval of package %s is revoked", package_id)
            self._is_revoked = True
            self._loop.call_soon_threadsafe(self.stop)
            self._loop.call_soon_threadsafe(self.needs_restart.set)
        return not self._is_revoked

    def report_failure(self, error: Exception) -> None:
        if not self.needs_restart.is_set():
            super().report_failure(error)
        if not (self._has_device_failed or is_device_usable(self._device)):
            logger.error("restarting, because the device %s has failed", self._device)
            self._has_device_failed = True
            self._loop.call_later(RESTART_DELAY_S, self.stop)
            self._loop.call_later(RESTART_DELAY_S, self.needs_restart.set)

    def fork_reporter(self, lock_descriptor: int) -> int | None:
        """Return the id of a child that reports the restart as load time, so that no timeout expires."""
        parent_id, interval_s = os.getpid(), self._timer.interval_s
        try:
            if child_id := os.fork():
                return child_id
        except OSError:  # The restart is then an ordinary short outage.
            return None
        try:
            os.close(lock_descriptor)
            exit_with_parent(parent_id)
            reported_at = time.monotonic()
            while os.getppid() == parent_id:
                time.sleep(interval_s)
                previous_time, reported_at = reported_at, time.monotonic()
                self._load_reporter.send_report(wire.DatasetLoaded(reported_at - previous_time), interval_s)
        finally:
            os._exit(0)

    def _find_restart_reason(self, announcement: wire.Announcement) -> str:
        if self._run_id not in (None, announcement.run_id):
            return f"run {announcement.run_id.hex()} has started"
        if self._package_id not in (None, compute_package_id(announcement.settings)):
            return "the run has another Task package"
        if self._import_error:
            is_retry_due = time.monotonic() >= self._import_retry_at and not self.protocol.is_leaving
            return "the import of the Task has failed" if is_retry_due else ""
        if announcement.code_key != self._served_code and TASK_MODULES.has_changed_files():
            return "the Task's files have changed"
        return ""


async def serve_client(config: ClientConfig, process: ProcessContext, expires_at: datetime) -> None:
    """Serve until SIGTERM or SIGINT. The client stays a member of the run."""
    retain_freed_memory()
    stopped = asyncio.Event()
    for signal_number in STOP_SIGNALS:
        asyncio.get_running_loop().add_signal_handler(signal_number, stopped.set)
    os.register_at_fork(
        before=lambda: signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS),
        after_in_parent=lambda: signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS),
        after_in_child=_reset_signal_handlers,
    )
    with ExitStack() as stack:
        lock_descriptor = _lock_state_directory(config, process, stack)
        runner = _start_runner(config, process, stack)
        logger.info(
            "client %r started with task %s and gpsl %s; waiting for a run",
            config.context.client_id,
            config.task_name,
            RELEASE,
        )
        stack.callback(asyncio.create_task(_report_expiry(expires_at)).cancel)
        if process.restart_state and process.restart_state.reporter_id:
            with suppress(ProcessLookupError, ChildProcessError):
                os.kill(process.restart_state.reporter_id, signal.SIGKILL)
                os.waitpid(process.restart_state.reporter_id, 0)
        await _wait_for_any_event(stopped, runner.needs_restart)
        if not stopped.is_set():
            for signal_number in STOP_SIGNALS:
                signal.signal(signal_number, lambda *_: os._exit(0))
            await asyncio.sleep(RESTART_DELAY_S)
        if not stopped.is_set():
            state = RestartState(lock_descriptor, runner.process_id, runner.fork_reporter(lock_descriptor))
            restart_process(process.environment, state)
    logger.info("stopped without leaving the run")


async def _wait_for_any_event(*events: asyncio.Event, timeout_s: float | None = None) -> None:
    tasks = [asyncio.create_task(event.wait()) for event in events]
    await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    for task in tasks:
        task.cancel()


async def leave_run(config: ClientConfig, process: ProcessContext, timeout_s: float) -> None:
    """Announce the client's departure from the current run, and return when it has committed."""
    with ExitStack() as stack:
        _lock_state_directory(config, process, stack)
        runner = _start_runner(config, process, stack)
        runner.protocol.announce_departure()
        await _wait_for_any_event(runner.has_left, runner.needs_restart, timeout_s=timeout_s)
        if not runner.has_left.is_set():
            if runner.needs_restart.is_set():
                raise GpslError("the departure is not confirmed: the run or the Task changed meanwhile")
            cause = _describe_unconfirmed_leave(runner.protocol)
            raise GpslError(f"the departure is not confirmed after {timeout_s:g} s: {cause}")


def _describe_unconfirmed_leave(protocol: ClientProtocol) -> str:
    if (step := protocol.leave_step) is not None:
        return (
            f"the sealed steps up to {step} must commit first, as their gradient sums may have been read. "
            "Without this client, all clients lose their samples in them. Start the client's service again, "
            f"and repeat this command after step {step}. If the run is paused, its operator trains them with "
            f"`gpsl run resume --pause-at {step}`"
        )
    return "the leader did not confirm it" if protocol.announcement else "no leader announced a run"


def _reset_signal_handlers() -> None:
    """A Task's forked worker would otherwise pass its own signals to the client's event loop."""
    signal.set_wakeup_fd(-1)
    for signal_number in STOP_SIGNALS:
        signal.signal(signal_number, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)


async def _report_expiry(expires_at: datetime) -> None:
    """A replica only closes the connection of an expired certificate, so the client learns no cause."""
    while True:
        if (remaining_s := expires_at.timestamp() - time.time()) <= 0:
            logger.error(
                "this client's certificate expired on %s, so the replicas refuse its new connections; "
                "ask the operator for a bundle from `gpsl clients renew`",
                f"{expires_at:%Y-%m-%d}",
            )
        await asyncio.sleep(remaining_s if 0 < remaining_s < EXPIRY_LOG_INTERVAL_S else EXPIRY_LOG_INTERVAL_S)


def _create_process_id(state_directory: Path) -> int | None:
    """A copy of the directory has another inode, or is on a host with another boot id."""
    try:
        status, boot_id = state_directory.stat(), _BOOT_ID_PATH.read_bytes()
    except OSError:
        return None
    return create_process_id(b"%b %d %d" % (boot_id, status.st_dev, status.st_ino))


def _lock_state_directory(config: ClientConfig, process: ProcessContext, stack: ExitStack) -> int:
    """Create and check the client's directories. Return the descriptor that holds the lock."""
    try:
        for directory in (config.state_directory, config.records_directory):
            create_directory(directory, 0o700)
        if process.restart_state:
            descriptor = process.restart_state.lock_descriptor
        else:
            descriptor = stack.enter_context(lock_directory(config.state_directory))
        names = read_client_names(config.records_directory)
    except OSError as error:
        raise ConfigurationError(f"cannot use directory {error.filename}: {error.strerror}") from error
    if names and config.context.client_id not in names:
        raise ConfigurationError(
            f"{config.records_directory} holds the records of client {min(names)!r}, but the bundle is for "
            f"{config.context.client_id!r}; give each client its own --state-dir and --records-dir"
        )
    return descriptor


def _start_runner(config: ClientConfig, process: ProcessContext, stack: ExitStack) -> _SingleRunRunner:
    limiter = BandwidthLimiter(config.max_mbit_per_s) if config.max_mbit_per_s else None
    connector = Connector(uses_proxy=True, limiter=limiter)
    for address in config.replicas.get_client_addresses().values():
        connector.select_proxy(address)  # An invalid setting ends the client before it dials.
    runner = _SingleRunRunner(config, process, Dialer(connector))
    stack.callback(runner.stop)
    stack.callback(asyncio.create_task(runner.report_outages()).cancel)
    stack.callback(asyncio.create_task(runner.report_decoding()).cancel)
    return runner
