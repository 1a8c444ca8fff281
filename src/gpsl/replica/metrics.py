"""Prometheus metrics, derived from the replica's status."""

import io
import logging
import socket
import sys
import threading
from collections.abc import Iterator
from datetime import datetime
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer

import msgspec
from prometheus_client import CollectorRegistry, make_wsgi_app
from prometheus_client.core import GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from gpsl.errors import ConfigurationError
from gpsl.protocol.operator_messages import ReplicaStatus, SlowClient
from gpsl.transport.listening import DescriptorReserve

logger = logging.getLogger(__name__)

REQUEST_TIMEOUT_S = 30.0


class _RequestHandler(WSGIRequestHandler):
    """The base class prints requests and tracebacks to stderr, where every line must be a log record."""

    timeout = REQUEST_TIMEOUT_S

    def handle(self) -> None:
        self._errors = io.StringIO()
        super().handle()
        if text := self._errors.getvalue():
            logger.warning("a metrics request failed: %s", text)

    def get_stderr(self) -> io.StringIO:
        return self._errors

    def log_message(self, format: str, *args: object) -> None:
        pass


class _MetricsServer(ThreadingMixIn, WSGIServer):
    daemon_threads = True

    def __init__(self, host: str, port: int) -> None:
        self.address_family = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0][0]
        super().__init__((host, port), _RequestHandler)
        self._reserve = DescriptorReserve()

    def verify_request(self, request: object, client_address: object) -> bool:
        assert isinstance(request, socket.socket)
        return self._reserve.allows_connection(request)

    def handle_error(self, request: object, client_address: object) -> None:
        if not isinstance(sys.exception(), OSError):  # A reset or a timeout concerns only the peer.
            logger.warning("a metrics request failed", exc_info=True)


class StatusCollector(Collector):
    """The event loop replaces `status`, and the HTTP server's thread reads it."""

    def __init__(self, status: ReplicaStatus, expires_at: datetime) -> None:
        self.status = status
        self._expires_at = expires_at

    def start_server(self, host: str, port: int) -> None:
        registry = CollectorRegistry()
        registry.register(self)
        try:
            server = _MetricsServer(host, port)
        except OSError as error:
            raise ConfigurationError(f"cannot serve metrics on {host}:{port}: {error.strerror}") from error
        server.set_app(make_wsgi_app(registry))
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def collect(self) -> Iterator[Metric]:
        status = self.status
        values: list[tuple[str, str, float | None]] = [
            ("is_leader", "1 if this replica leads", status.role == "leader"),
            ("is_recovering", "1 if this replica may not vote yet", status.role == "recovering"),
            ("has_problem", "1 if this replica reports a problem", bool(status.problem)),
            ("term", "The Raft term", status.term),
            ("applied_index", "The last applied log entry", status.applied_index),
            ("registered_clients", "Clients in the roster", status.registered_clients),
            ("workers", "Workers in this replica's last sharded step", status.worker_count),
            (
                "certificate_expiry_timestamp_seconds",
                "When this replica's certificate or the first client's expires",
                min(self._expires_at, status.first_client_expiry or self._expires_at).timestamp(),
            ),
        ]
        if run := status.run:
            values += [
                ("committed_steps", "Committed steps of the current run", run.committed_steps),
                ("total_steps", "Planned steps of the current run", run.total_steps),
                ("loss", "Mean loss of the last committed window", run.mean_loss),
                ("is_paused", "1 if an operator or an error paused the run", run.phase == "paused"),
                ("dropped_samples", "Samples dropped in the current run", run.dropped_samples),
                ("departed_clients", "Clients that are departed now", len(run.departures)),
            ]
        if leader := status.leader:
            values += [
                ("connected_clients", "Clients with a session", leader.connected_clients),
                ("commit_age_seconds", "The time since the last committed entry", leader.commit_age_s),
                (
                    "trainer_busy_seconds",
                    "The time in the trainer's current operation",
                    leader.trainer_busy_s,
                ),
                ("is_off_hours", "1 outside the training hours", leader.resumes_at is not None),
                ("awaited_clients", "Clients that the next commit waits for", leader.awaited_count),
                (
                    "waiting_seconds",
                    "How long it has waited",
                    max((c.waiting_s for c in leader.awaited), default=0),
                ),
                (
                    "is_blocked",
                    "1 if the drop guard or the pool size blocks training",
                    bool(leader.blocked_reason),
                ),
                (
                    "clients_with_problems",
                    "Clients whose last reply was a failure",
                    len(leader.client_problems),
                ),
            ]
        if prefetch := status.leader.prefetch if status.leader else None:
            values += [
                (
                    "prefetch_lead_steps",
                    "Steps that can commit without a further upload",
                    prefetch.lead_steps,
                ),
                ("prefetch_disk_bytes", "Stored rows on the leader's disk", prefetch.disk_bytes),
                ("prefetch_memory_bytes", "Stored rows in the leader's memory", prefetch.memory_bytes),
                (
                    "prefetch_uncopied_bytes",
                    "Stored rows that the leader or its backup lacks",
                    None if prefetch.awaited_replica_ids else prefetch.uncopied_bytes,
                ),
                ("prefetch_has_disk_problem", "1 if that disk takes no rows", bool(prefetch.disk_problem)),
            ]
            family = GaugeMetricFamily(
                "gpsl_client_lead_steps", "Steps for which the client's stored rows last", labels=["client"]
            )
            for client in prefetch.limiting_clients:
                family.add_metric([client.name], client.lead_steps)
            yield family
        yield from _collect_slow_clients(status.leader.slowest_clients if status.leader else [])
        if status.build:
            labels = {key: str(value) for key, value in msgspec.structs.asdict(status.build).items()}
            yield InfoMetricFamily("gpsl_build", "What decides how this replica rounds", labels)
        for name, documentation, value in values:
            if value is not None:
                yield GaugeMetricFamily(f"gpsl_{name}", documentation, float(value))


def _collect_slow_clients(clients: list[SlowClient]) -> Iterator[Metric]:
    columns: list[tuple[str, str, list[float]]] = [
        ("waited_seconds", "How long this run waited for the client", [c.waited_s for c in clients]),
        ("uploaded_bytes", "Sent by the client in this run", [c.uploaded_bytes for c in clients]),
        ("downloaded_bytes", "Sent to the client in this run", [c.downloaded_bytes for c in clients]),
    ]
    for name, documentation, values in columns:
        family = GaugeMetricFamily(f"gpsl_client_{name}", documentation, labels=["client"])
        for client, value in zip(clients, values, strict=True):
            family.add_metric([client.name], value)
        yield family
