"""The process of a deployed client: one `ClientRunner` that serves run after run."""

import asyncio
import logging
import os
import signal
import time
from contextlib import ExitStack
from datetime import datetime

import torch

from gpsl.client.protocol import ClientProtocol
from gpsl.client.records import read_client_names
from gpsl.client.runner import ClientConfig, ClientRunner, ComputeResources, Dialer
from gpsl.errors import ConfigurationError, GpslError
from gpsl.heap import retain_freed_memory
from gpsl.protocol import client_messages as wire
from gpsl.release import RELEASE
from gpsl.storage.files import create_directory, lock_directory
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.dialing import Connector

logger = logging.getLogger(__name__)

PROGRESS_LOG_INTERVAL_S = 60.0
EXPIRY_LOG_INTERVAL_S = 3600.0
MIN_OUTAGE_LOG_INTERVAL_S = 15.0
MAX_OUTAGE_LOG_INTERVAL_S = 600.0
STOP_SIGNALS = signal.SIGTERM, signal.SIGINT


class _LoggingRunner(ClientRunner):
    """Logs the client's progress, as the messages to the leader show it."""

    _next_progress_at = 0.0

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

    async def report_outages(self) -> None:
        """A client cannot distinguish an outage from a cluster whose replicas have all been replaced."""
        had_link, next_report_at = False, 0.0
        while True:
            await asyncio.sleep(MIN_OUTAGE_LOG_INTERVAL_S)
            if self._links:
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


async def serve_client(config: ClientConfig, device: torch.device, expires_at: datetime) -> None:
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
        _start_runner(config, device, stack)
        logger.info(
            "client %r started with task %s and gpsl %s; waiting for a run",
            config.context.client_id,
            config.task_name,
            RELEASE,
        )
        stack.callback(asyncio.create_task(_report_expiry(expires_at)).cancel)
        await stopped.wait()
    logger.info("stopped without leaving the run")


async def leave_run(config: ClientConfig, device: torch.device, timeout_s: float) -> None:
    """Announce the client's departure from the current run, and return when it has committed."""
    with ExitStack() as stack:
        runner = _start_runner(config, device, stack)
        runner.protocol.announce_departure()
        try:
            await asyncio.wait_for(runner.has_left.wait(), timeout_s)
        except TimeoutError:
            cause = _describe_unconfirmed_leave(runner.protocol)
            raise GpslError(f"the departure is not confirmed after {timeout_s:g} s: {cause}") from None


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


def _start_runner(config: ClientConfig, device: torch.device, stack: ExitStack) -> ClientRunner:
    try:
        for directory in (config.state_directory, config.records_directory):
            create_directory(directory, 0o700)
        stack.enter_context(lock_directory(config.state_directory))
        names = read_client_names(config.records_directory)
    except OSError as error:
        raise ConfigurationError(f"cannot use directory {error.filename}: {error.strerror}") from error
    if names and config.context.client_id not in names:
        raise ConfigurationError(
            f"{config.records_directory} holds the records of client {min(names)!r}, but the bundle is for "
            f"{config.context.client_id!r}; give each client its own --state-dir and --records-dir"
        )
    limiter = BandwidthLimiter(config.max_mbit_per_s) if config.max_mbit_per_s else None
    connector = Connector(uses_proxy=True, limiter=limiter)
    for address in config.replicas.get_client_addresses().values():
        connector.select_proxy(address)  # An invalid setting ends the client before it dials.
    dialer = Dialer(connector)
    runner = _LoggingRunner(config, ComputeResources(device, has_own_host=True), dialer)
    stack.callback(runner.stop)
    stack.callback(asyncio.create_task(runner.report_outages()).cancel)
    return runner
