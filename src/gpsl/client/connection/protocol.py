"""The client's side of the protocol, without I/O.

Rules:
- The client serves one session: that of the connected replica with the highest announced term.
- It opens no session until the run's Task package is complete, and its policy allows that package.
- It accepts only commits that extend its own chain, and only their weights (`gpsl.client.connection.chain`).
- Work belongs to an attempt. A request of a later attempt cancels all earlier work.
  Row requests belong to the session instead.
- A weight gradient leaves the client only as fixed-point words, under the masks of its attempt and window.
- After announcing its departure it serves only sealed windows, which cannot commit without it.
- It answers every request anew, so a lost reply or a restart costs nothing but time.
  An inventory request replaces a waiting one for the same epoch.
- After a failure it tells the leader why, and joins again at the next heartbeat.
"""

import dataclasses
import hashlib
import logging
import math
from collections import deque
from collections.abc import Callable, Generator, Iterator, Sequence
from typing import Any, NamedTuple, Protocol

import msgspec

from gpsl.client.connection.chain import ClientChain
from gpsl.client.connection.upload_loss import UploadLossDetector
from gpsl.client.connection.uploads import UploadQueue
from gpsl.client.datasets.interruption import HoursEndedError
from gpsl.client.datasets.sample_errors import describe_kind, iterate_causes
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.package_confirmations import PackageConfirmations, UnconfirmedPackageError
from gpsl.client.policy import PolicyError
from gpsl.errors import (
    SAMPLE_LIST_CHANGED,
    ConfigurationError,
    DataError,
    DatasetLoadError,
    GpslError,
    TaskError,
)
from gpsl.ledger.chain import ChainError
from gpsl.ledger.commands import Allocation, InvalidatedWindowRange
from gpsl.protocol import client_messages as wire
from gpsl.protocol import error_codes
from gpsl.protocol.chain_messages import ChainProof, HistoryRequest
from gpsl.protocol.fixed_point import InvalidGradientError, encode_gradient
from gpsl.protocol.masking import GradientMasker, add_sum_mask, encode_mask_context
from gpsl.protocol.package_messages import PackagePart, PackageProgress, PackageRequest
from gpsl.protocol.stored_rows import RowProgress, RowsInvalidated, StoredRanks, WindowRecheck
from gpsl.settings import RunSettings
from gpsl.transport.key_agreement import MaskingKey

logger = logging.getLogger(__name__)

PROBE_TIMEOUT_S = 3.0
MIN_RECONNECT_INTERVAL_S = 2.0
"""A leader requests a reconnection only after a longer silence, so never for a newer connection."""
MIN_DOWNLOAD_PROGRESS_BYTES = 1024
"""Between two reports. Heartbeats alone take many intervals to reach it."""


class Priority(NamedTuple):
    """Lower runs first: oldest window first, and backward before forward."""

    window: float
    is_upload: bool
    """Whether the reply carries activations."""


Computation = Generator[wire.ClientMessage | None, None, wire.ClientMessage | None]
"""Yields between chunks, with a leading part of its reply if one is complete."""

_CONTROL_PRIORITY = Priority(-1, False)
EARLY_LOAD_PRIORITY = Priority(math.inf, False)
VALIDATION_PRIORITY = Priority(math.inf, True)
_RECHECK_PRIORITY = Priority(math.inf, False)
_OVERDUE_RECHECK_PRIORITY = Priority(0, False)
_STEP_MESSAGE_TYPES = {wire.ChainUpdate, wire.ForwardRequest, wire.BackwardRequest}
"""The most frequent messages, which skip the tests for the other types."""
_EMPTY_WEIGHTS = memoryview(b""), hashlib.sha256().digest()


@dataclasses.dataclass
class WindowJob:
    """A client's part of one window, from the forward request to its last reply."""

    request: wire.ForwardRequest
    link_count: int
    is_recorded: bool = False
    is_backward: bool = False
    gradient_parts: deque[memoryview] = dataclasses.field(default_factory=deque)

    @property
    def request_key(self) -> wire.RequestKey:
        return self.request.request_key


class Worker(Protocol):
    """The data and the computations of one run. Generators yield between chunks."""

    @property
    def fingerprint(self) -> bytes: ...
    @property
    def chain(self) -> ClientChain: ...
    def take_inventory(self, request: wire.InventoryRequest) -> wire.Inventory: ...
    def check_allocation(self, allocation: Allocation) -> None: ...
    def record_invalidated_range(self, invalidated_range: InvalidatedWindowRange) -> None: ...
    def run_forward(self, job: WindowJob) -> Generator[None, None, wire.ClientMessage]: ...
    def run_backward(
        self, job: WindowJob, gradient_parts: deque[memoryview]
    ) -> Generator[None, None, wire.ClientMessage]: ...
    def upload_rows(self, request: wire.RowRequest, link_count: int) -> Computation: ...
    def load_early(
        self, request: wire.ForwardRequest, rows: wire.UpcomingRows
    ) -> Generator[None, None, None]: ...
    def record_progress(self, progress: RowProgress) -> None: ...
    def record_past_use(self, use: wire.PastUse) -> None: ...
    def find_changed_rows(self, stored_ranks: list[StoredRanks]) -> Computation: ...
    def find_changed_windows(self, request: WindowRecheck) -> Computation: ...
    def handle_invalidation(self, invalidation: RowsInvalidated) -> None: ...
    def check_validation_dataset(self) -> None: ...
    def run_validation(
        self, request: wire.ValidationRequest
    ) -> Generator[None, None, wire.ClientMessage]: ...


class PackageReceiver(Protocol):
    confirmations: PackageConfirmations

    def request_package(self, settings: RunSettings) -> PackageRequest | None: ...
    def add_part(self, part: PackagePart) -> bool: ...


class ClientEnvironment(Protocol):
    def send(self, replica: int, message: wire.ClientMessage) -> None: ...
    def get_silence_s(self, replica: int) -> float: ...
    def get_time(self) -> float: ...
    def was_recently_blocked(self) -> bool: ...
    def reconnect(self, replica: int) -> None: ...
    def schedule_job(self, priority: Priority, job: Iterator[None]) -> None: ...
    def open_worker(self, announcement: wire.Announcement) -> Worker: ...
    def get_task_files(self) -> dict[str, bytes]: ...
    def report_failure(self, error: Exception) -> None: ...


class ClientProtocol:
    def __init__(
        self,
        name: str,
        environment: ClientEnvironment,
        masker: GradientMasker,
        process_id: int = 0,
        packages: PackageReceiver | None = None,
    ) -> None:
        """Without `packages`, the client downloads no Task package."""
        self.name = name
        self.announcement: wire.Announcement | None = None
        """The announcement behind the current or the last session."""
        self.has_left = False
        self.leave_step: int | None = None
        """The step until whose commit the leader has postponed the announced departure."""
        self.uploads = UploadQueue()
        self._environment = environment
        self._process_id = process_id
        self._refused_at: float | None = None
        self._masker = masker
        self._packages = packages
        self._reported_download_bytes: int | None = None
        """The connection's received bytes at the last `PackageProgress`. None outside a download."""
        self._awaited_confirmation: UnconfirmedPackageError | None = None
        """Why the client has not joined `leader` yet. It counts as a failure only at the next heartbeat."""
        self._neighbor_keys: dict[int, MaskingKey] = {}
        self._announcements: dict[int, wire.Announcement] = {}
        self._connection_times: dict[int, float] = {}
        self._upload_loss = UploadLossDetector()
        self.leader: int | None = None
        """The replica with which the client has a session."""
        self._worker: Worker | None = None
        self._attempt = 0
        self._last_window = 0
        """The window of the last forward request."""
        self._work: dict[int, WindowJob] = {}
        self._weights, self._weights_digest = _EMPTY_WEIGHTS
        """The last ones that the session was sent. The gateway does not repeat them."""
        self._window_weights: dict[int, tuple[memoryview, bytes]] = {}
        """Nor those of each uncommitted window."""
        self._row_weights = _EMPTY_WEIGHTS
        """The last ones in a `RowRequest` of the session, and their digest."""
        self._inventory_requests: dict[int, wire.InventoryRequest] = {}
        """The last one for each epoch, until the worker takes it."""
        self._unfinished_recheck: RowProgress | None = None
        self._window_recheck: WindowRecheck | None = None
        """The one in progress."""
        self._discard_count = 0
        """Increases whenever the row requests so far are cancelled."""
        self._blocked_s = 0.0
        self._is_leaving = False
        self._is_within_hours = True
        self._has_failed = False

    @property
    def is_leaving(self) -> bool:
        return self._is_leaving

    def announce_departure(self) -> None:
        """Leave the run. `has_left` becomes true when the departure has committed."""
        self._is_leaving = True
        self._discard_work()
        self._send(wire.Leave("announced"))

    def set_availability(self, is_within_hours: bool) -> None:
        """Outside its clinic's hours, the client ends its session and ignores announcements."""
        if is_within_hours != self._is_within_hours and not self._is_leaving:
            self._is_within_hours, self.leader = is_within_hours, None
            self._discard_work()
            for replica in list(self._announcements):
                self._environment.reconnect(replica)

    def report_load(self, report: wire.DatasetLoaded) -> None:
        self._send(report)

    def report_download_progress(self, replica: int, received_bytes: int) -> None:
        """Call it with each heartbeat to `replica`. `received_bytes` includes incomplete messages."""
        reported_bytes = self._reported_download_bytes if replica == self.leader else None
        if reported_bytes is not None and received_bytes >= reported_bytes + MIN_DOWNLOAD_PROGRESS_BYTES:
            self._reported_download_bytes = received_bytes
            self._send(PackageProgress())

    def handle_connected(self, replica: int, hello: wire.Hello = wire.HELLO) -> None:
        self._connection_times[replica] = self._environment.get_time()
        self._environment.send(replica, hello)

    def handle_disconnected(self, replica: int) -> None:
        self._announcements.pop(replica, None)
        if replica == self.leader:
            self.leader = None
            self._discard_work()
            self._has_failed = bool(
                self._announcements
            )  # Try another announced leader at the next heartbeat.

    def handle_heartbeat_timer(self) -> None:
        if self._has_failed and self._announcements:
            self._has_failed = False
            self._environment.reconnect(max(self._announcements, key=lambda r: self._announcements[r].term))
        elif error := self._awaited_confirmation:
            self._handle_failure(error)
            self._awaited_confirmation = error

    def handle_message(self, replica: int, message: wire.GatewayMessage) -> None:
        try:
            if type(message) in _STEP_MESSAGE_TYPES and replica == self.leader and self._worker:
                self._handle_request(self._worker, message)
            elif isinstance(message, wire.Announcement):
                self._announcements[replica] = message
                is_latest = all(message.term >= other.term for other in self._announcements.values())
                if is_latest and self._is_within_hours:
                    self._join_leader(replica, message)
            elif isinstance(message, wire.Ping | wire.UploadGrant):
                if isinstance(message, wire.UploadGrant) and (part := self.uploads.take_part(message)):
                    self._send(part)
                self._environment.send(replica, wire.Pong(self._environment.was_recently_blocked()))
            elif isinstance(message, wire.Admission) and self._packages:
                self._packages.confirmations.add_report(replica, message)
                if self._awaited_confirmation and self._has_failed:
                    self.handle_heartbeat_timer()
                elif self._awaited_confirmation and self.leader is not None:
                    self._join_leader(self.leader, self._announcements[self.leader])
            elif isinstance(message, wire.Padding):
                self._environment.send(replica, message)
            elif isinstance(message, wire.Probe):
                self._answer_probe(replica)
                if message.unreachable_replica is not None:
                    self._replace_connection(message.unreachable_replica)
                elif replica == self.leader and self._upload_loss.record_probe(
                    message.received_bytes, self._environment.get_time()
                ):
                    self._replace_connection(replica)
            elif isinstance(message, wire.Refusal):
                if message.code == error_codes.SECOND_PROCESS:
                    self._refused_at = self._environment.get_time()
                self._environment.report_failure(
                    RefusedError(f"replica {replica} refused the client: {message.detail}")
                )
            elif replica == self.leader and isinstance(message, wire.Departed):
                logger.warning("client %s has departed: %s", self.name, message.detail)
                self.has_left = self._is_leaving
            elif replica == self.leader and isinstance(message, wire.LeavePostponed):
                self.leave_step = message.last_step
            elif replica == self.leader and isinstance(message, PackagePart):
                if self._packages and self._packages.add_part(message):
                    self._join_leader(replica, self._announcements[replica])
            elif replica == self.leader and self._worker:
                self._handle_request(self._worker, message)
        except HoursEndedError:
            self.set_availability(False)
        except (GpslError, OSError) as error:
            self._handle_failure(error)
            if isinstance(message, wire.ChainUpdate | ChainProof | wire.RowsWithdrawn):
                self.leader = None  # The session's later messages need what is now missing.

    def _answer_probe(self, sender: int) -> None:
        """The leader probes too. If that does not arrive, a heartbeat would hide the dead connection."""
        for replica in sorted({sender, *self._connection_times}):
            if replica == sender or self._environment.get_silence_s(replica) < PROBE_TIMEOUT_S:
                self._environment.send(replica, wire.Heartbeat())

    def _replace_connection(self, replica: int) -> None:
        """Every follower relays the same request, and the client may have reconnected by itself meanwhile."""
        now = self._environment.get_time()
        if now >= self._connection_times.get(replica, -math.inf) + MIN_RECONNECT_INTERVAL_S:
            self._connection_times[replica] = now
            self._environment.reconnect(replica)

    def _join_leader(self, replica: int, announcement: wire.Announcement) -> None:
        self._discard_work()
        self._upload_loss.begin_session()
        self.leader, self._attempt = replica, 0
        self._weights, self._weights_digest = _EMPTY_WEIGHTS
        self._window_weights, self._row_weights = {}, _EMPTY_WEIGHTS
        if self.announcement is None or self.announcement.task_key != announcement.task_key:
            self._worker = None
        self.announcement = announcement
        if self._worker is None:
            packages = None if self._is_leaving else self._packages
            try:
                request = packages.request_package(announcement.settings) if packages else None
            except UnconfirmedPackageError as error:  # The followers learn of a run just after the leader.
                self._has_failed, self._awaited_confirmation = False, error
                return
            if request:
                self._has_failed, self._reported_download_bytes = False, 0
                self._send(request)
                return
            self._masker.begin_run(announcement.run_id)
        try:
            self._worker = self._worker or self._environment.open_worker(announcement)
        except (ConfigurationError, TaskError) as error:
            if not self._is_leaving:
                raise
            self._environment.report_failure(error)
        worker = self._worker
        link_count = worker.chain.link_count if worker else 0
        if announcement.link_count < link_count:
            raise ChainError(
                f"replica {replica} has {announcement.link_count} commits; this client saw {link_count}"
            )
        self._has_failed = False
        self._send(
            wire.Join(
                announcement.term,
                announcement.run_id,
                worker.fingerprint if worker else bytes(32),
                link_count,
                worker.chain.chain_hash if worker else announcement.run_id,
                self._masker.own_key,
                self._process_id,
                None if self._refused_at is None else self._environment.get_time() - self._refused_at,
                self._environment.get_task_files(),
                has_worker=worker is not None,
            )
        )
        if self._is_leaving:
            self._send(wire.Leave("announced"))
        if worker:
            self._request_history(worker.chain, None)

    def _handle_request(self, worker: Worker, message: wire.GatewayMessage) -> None:
        match message:
            case wire.ChainUpdate():
                self._extend_chain(worker.chain, message)
            case wire.RowsWithdrawn():
                worker.record_invalidated_range(message.invalidated_range)
            case wire.PastUse():
                worker.record_past_use(message)
            case wire.ForwardRequest():
                self._begin_forward(worker, message)
            case wire.RowRequest():
                self._begin_upload(worker, message)
            case wire.GradientRows():
                job = self._work.get(message.window)
                if job and message.attempt == self._attempt and not job.is_backward:
                    job.gradient_parts.append(message.activation_gradients)
            case wire.BackwardRequest():
                self._begin_backward(worker, message)
            case wire.SumKeyRequest() if message.public_key == self._masker.own_key.public_key:
                key = self._masker.derive_sum_key(message.training_pass, message.window)
                self._send(wire.SumKey(message.training_pass, message.window, key))
            case _ if isinstance(message, ChainProof):
                requested_index = worker.chain.get_first_skipped_index()
                worker.chain.apply_proof(message)
                self._request_history(worker.chain, requested_index)
            case RowProgress():
                worker.record_progress(message)
                self._begin_recheck(worker, message)
            case RowsInvalidated():
                worker.handle_invalidation(message)
            case _ if self._is_leaving:
                pass
            case WindowRecheck():
                self._begin_window_recheck(worker, message)
            case wire.InventoryRequest():
                self._begin_inventory(worker, message)
            case wire.ReturnOffer():
                self._schedule(
                    _CONTROL_PRIORITY, _defer_call(self._accept_return, worker, message), lambda: True
                )
            case wire.ValidationRequest():
                worker.chain.check_upload_weights(
                    message.weights_version, hashlib.sha256(message.weights).digest()
                )
                self._schedule(
                    VALIDATION_PRIORITY,
                    self._run_validation(worker, message),
                    lambda: True,
                    message.is_paced,
                )

    def _extend_chain(self, chain: ClientChain, update: wire.ChainUpdate) -> None:
        chain.append_links(update.first_index, update.links)
        committed_window_count = chain.link_count - 1
        for window in [window for window in self._window_weights if window < committed_window_count]:
            del self._window_weights[window]
            self._work.pop(window, None)

    def _request_history(self, chain: ClientChain, requested_index: int | None) -> None:
        if (index := chain.get_first_skipped_index()) is not None and index != requested_index:
            self._send(HistoryRequest(index))

    def _resolve_weights(self, worker: Worker, spec: wire.WindowSpec) -> memoryview:
        weights, digest = self._window_weights.get(spec.window, _EMPTY_WEIGHTS)
        if digest != spec.weights_digest:
            weights, digest = self._window_weights[spec.window] = self._weights, self._weights_digest
        worker.chain.check_weights(spec.weights_version, digest)
        if digest != spec.weights_digest:
            raise ChainError(f"the weights of window {spec.window} do not match their digest")
        return weights

    def _begin_inventory(self, worker: Worker, request: wire.InventoryRequest) -> None:
        requests = self._inventory_requests
        requests[request.epoch] = request
        self._schedule(
            _CONTROL_PRIORITY,
            _defer_call(lambda: worker.take_inventory(requests.pop(request.epoch))),
            lambda: requests.get(request.epoch) is request,
        )

    def _begin_forward(self, worker: Worker, request: wire.ForwardRequest) -> None:
        spec = request.spec
        if request.weights:
            self._weights, self._weights_digest = request.weights, hashlib.sha256(request.weights).digest()
        if spec.window < worker.chain.link_count - 1:
            return  # A repetition for a window that has committed meanwhile.
        request = msgspec.structs.replace(request, weights=self._resolve_weights(worker, spec))
        if spec.attempt != self._attempt:
            self._attempt = spec.attempt
            self._discard_work(keeps_session=True)
        if self._is_leaving and not spec.sealed_attempt:
            return
        self._last_window = spec.window
        previous = self._work.get(spec.window)
        is_recorded = bool(previous and previous.is_recorded and request.first_row)
        self._work[spec.window] = job = WindowJob(request, worker.chain.link_count, is_recorded)
        self._schedule(
            Priority(spec.window, True),
            worker.run_forward(job) if request.row_count else self._finish_job(job, worker.run_forward(job)),
            lambda: self._work.get(spec.window) is job and not job.is_backward,
            request.is_paced,
            request.first_row,
        )

    def _begin_upload(self, worker: Worker, request: wire.RowRequest) -> None:
        if request.weights:
            self._row_weights = request.weights, hashlib.sha256(request.weights).digest()
        (weights, digest), discard_count = self._row_weights, self._discard_count
        worker.chain.check_upload_weights(request.weights_version, digest)
        if digest != request.weights_digest:
            raise ChainError(f"the weights of row request {request.request_id} do not match their digest")
        if not self._is_leaving:
            self._schedule(
                Priority(request.window, True),
                worker.upload_rows(
                    msgspec.structs.replace(request, weights=weights), worker.chain.link_count
                ),
                lambda: self._discard_count == discard_count,
                request.is_paced,
            )

    def _begin_recheck(self, worker: Worker, progress: RowProgress) -> None:
        """A recheck runs after the uploads, unless they have kept the previous one from finishing."""

        def run_recheck() -> Computation:
            yield from worker.find_changed_rows(progress.stored_ranks)
            self._unfinished_recheck = None
            return None

        priority = _OVERDUE_RECHECK_PRIORITY if self._unfinished_recheck else _RECHECK_PRIORITY
        self._unfinished_recheck = progress if progress.stored_ranks and not self._is_leaving else None
        if self._unfinished_recheck:
            self._schedule(priority, run_recheck(), lambda: self._unfinished_recheck is progress)

    def _begin_window_recheck(self, worker: Worker, request: WindowRecheck) -> None:
        """One in progress continues, since a long one would otherwise never reach its last window."""

        def run_recheck() -> Computation:
            report = yield from worker.find_changed_windows(request)
            self._window_recheck = None
            return report

        if self._window_recheck is None:
            self._window_recheck = request
            self._schedule(_RECHECK_PRIORITY, run_recheck(), lambda: self._window_recheck is request)

    def _begin_backward(self, worker: Worker, request: wire.BackwardRequest) -> None:
        self._neighbor_keys |= request.masking_keys
        job = self._work.get(request.window)
        if job is None or request.attempt != self._attempt or job.is_backward:
            return
        job.is_backward = True
        job.gradient_parts.append(request.activation_gradients)
        keys = [self._neighbor_keys[neighbor] for neighbor in request.neighbors]
        self._schedule(
            Priority(request.window, False),
            self._finish_job(job, self._run_masked_backward(worker, job, request, keys)),
            lambda: self._work.get(request.window) is job and not self._has_failed,
            job.request.is_paced,
        )
        if rows := request.upcoming_rows:
            self._schedule(
                EARLY_LOAD_PRIORITY,
                worker.load_early(job.request, rows),
                lambda: request.attempt == self._attempt and rows.window > self._last_window,
            )

    def _run_masked_backward(
        self, worker: Worker, job: WindowJob, request: wire.BackwardRequest, keys: list[MaskingKey]
    ) -> Generator[None, None, wire.ClientMessage]:
        """The worker's reply holds the float32 gradient."""
        reply = yield from worker.run_backward(job, job.gradient_parts)
        if isinstance(reply, wire.BackwardReply):
            assert self.announcement
            words = encode_gradient(reply.gradient, request.gradient_format)
            context = encode_mask_context(
                self.announcement.run_id, job.request.spec, request.gradient_format, request.training_pass
            )
            if request.holds_sum_key:
                add_sum_mask(words, self._masker.derive_sum_key(request.training_pass, request.window))
            self._masker.add_masks(words, keys, context)
            reply.gradient = words.data.cast("B")
        return reply

    def _finish_job(
        self, job: WindowJob, computation: Generator[None, None, wire.ClientMessage]
    ) -> Generator[None, None, wire.ClientMessage]:
        reply = yield from computation
        del self._work[job.request.spec.window]
        return reply

    def _run_validation(
        self, worker: Worker, request: wire.ValidationRequest
    ) -> Generator[None, None, wire.ClientMessage]:
        """A failure here is reported in the reply, so that it does not disturb the client's training."""
        try:
            return (yield from worker.run_validation(request))
        except (GpslError, OSError) as error:
            self._environment.report_failure(error)
            empty = memoryview(b"")
            return wire.ValidationReply(
                request.evaluation_id,
                request.first_row,
                0,
                empty,
                empty,
                _describe_kind(error),
                is_outage=_is_outage(error),
            )

    def _accept_return(self, worker: Worker, offer: wire.ReturnOffer) -> wire.ReturnRequest:
        try:
            worker.check_allocation(offer.allocation)
        except SampleListChangedError as error:
            # A late `Leave` would void the next epoch's opening, again and again.
            raise DataError(SAMPLE_LIST_CHANGED) from error
        if offer.requires_validation:
            worker.check_validation_dataset()
        blocked_s, self._blocked_s = self._blocked_s, 0.0
        return wire.ReturnRequest(blocked_s)

    def _schedule(
        self,
        priority: Priority,
        computation: Computation | Generator[None, None, None],
        is_current: Callable[[], bool],
        is_paced: bool = False,
        omitted_rows: int = 0,
    ) -> None:
        announcement = self.announcement

        def run_job() -> Iterator[None]:
            try:
                while self.announcement is announcement and self._is_within_hours and is_current():
                    started_at = self._environment.get_time()
                    try:
                        part = next(computation)
                    finally:
                        if priority != _CONTROL_PRIORITY:
                            self._blocked_s = max(self._blocked_s, self._environment.get_time() - started_at)
                    if part:
                        self._send_reply(part, priority, is_paced, omitted_rows)
                    yield
            except StopIteration as result:
                if result.value:
                    self._send_reply(result.value, priority, is_paced, omitted_rows)
            except HoursEndedError:
                self.set_availability(False)
            except (GpslError, OSError) as error:
                self._handle_failure(error)

        self._environment.schedule_job(priority, run_job())

    def _handle_failure(self, error: Exception) -> None:
        self._environment.report_failure(error)
        self._discard_work()
        self._has_failed = True
        if isinstance(error, SampleListChangedError):
            self._send(wire.Leave("sample_list_changed"))
            return
        self._send(_build_problem(error))
        if isinstance(error, ChainError):
            self.leader = None

    def _discard_work(self, keeps_session: bool = False) -> None:
        """`keeps_session` discards only the work of the attempt."""
        self._work.clear()
        self._window_recheck = None
        if not keeps_session:
            self._discard_count, self._unfinished_recheck = self._discard_count + 1, None
            self._reported_download_bytes = self._awaited_confirmation = None
        for message in self.uploads.cancel_uploads(keeps_session):
            self._send(message)

    def _send_reply(
        self, reply: wire.ClientMessage, priority: Priority, is_paced: bool, omitted_rows: int
    ) -> None:
        if is_paced and isinstance(reply, wire.RowReply):
            self._send(self.uploads.add_row_reply(reply, int(priority.window)))
            return
        messages: Sequence[wire.ClientMessage] = (
            wire.split_forward_reply(reply, omitted_rows) if isinstance(reply, wire.ForwardReply) else [reply]
        )
        for message in self.uploads.add_reply(messages) if is_paced else messages:
            self._send(message)

    def _send(self, message: wire.ClientMessage) -> None:
        if self.leader is not None:
            self._environment.send(self.leader, message)


class RefusedError(GpslError):
    """A replica refused the client's certificate, version or Task."""


def _build_problem(error: Exception) -> wire.Problem:
    """The message of most errors may name a file, and sample ids stay at the client."""
    error = next((cause for cause in iterate_causes(error) if isinstance(cause, PolicyError)), error)
    missing_modules = [c.name for c in iterate_causes(error) if isinstance(c, ModuleNotFoundError) and c.name]
    if isinstance(error, ChainError | DataError | ConfigurationError | InvalidGradientError):
        detail = str(error)
    elif missing_modules:
        detail = f"its host lacks the Python module {missing_modules[0]!r}; see the client's log"
    else:
        detail = f"{_describe_kind(error)}; see the client's log"
    code = error.code if isinstance(error, GpslError) else ""
    return wire.Problem(detail[: wire.MAX_DETAIL_CHARACTERS], _is_outage(error), code)


def _defer_call(
    function: Callable[..., wire.ClientMessage], *arguments: Any
) -> Generator[None, None, wire.ClientMessage]:
    yield from ()
    return function(*arguments)


def _is_outage(error: Exception) -> bool:
    return any(
        isinstance(cause, DataError | DatasetLoadError | OSError | MemoryError)
        for cause in iterate_causes(error)
    )


def _describe_kind(error: Exception) -> str:
    return describe_kind(error.__cause__ or error)
