"""Decides which rows to request from each client, without I/O.

Rules:
- The rows that an open window lacks are *required*, and are requested whatever the store's size.
- Other rows are requested in training order, up to the client's `Target`s.
- A request is no longer than the client's lead, so all clients cover the next windows before any runs ahead.
- A request's priority is the first window that may need its rows, because it cannot be raised later.
  With grouped commits it is the first such step, because those windows have no lasting numbers.
- Each client has its own share of the bytes in transit, so a stalled one holds back no other.
- After a failed request, the client's next one waits for a heartbeat interval or a new session.
"""

import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from gpsl.ledger.commands import Allocation
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.intervals import IntervalSet
from gpsl.replica.coordinator.prefetch.lead import Target
from gpsl.replica.coordinator.prefetch.store import RowStore, Transfer, TransferEvent
from gpsl.replica.coordinator.prefetch.stored_rows import BlockRun
from gpsl.replica.coordinator.prefetch.streams import Stream, build_stream_key, find_allocation
from gpsl.replica.coordinator.prefetch.weights import RowWeights
from gpsl.replica.messages import store_messages as local

MAX_REQUEST_BYTES = 2**23
MAX_REQUEST_ROWS = 2**13
MIN_REQUEST_BYTES = 2**16
"""A share of the bytes in transit is rounded up to this, since each request has a fixed cost."""
MAX_TRANSIT_BYTES = 2**29
"""The gateways hold at most about this much while their disk is slow."""
MAX_AHEAD_REQUESTS = 2
MAX_REQUIRED_REQUESTS = 64
REFILL_FRACTION = 1 / 8
"""A client is asked again once its target has moved on by this share of its length."""


class OpenUpload(NamedTuple):
    transfer: Transfer
    is_required: bool
    session: "_Session"
    accepts_bursts: bool


@dataclasses.dataclass(slots=True)
class _Session:
    ahead_count: int = 0
    required_count: int = 0
    transfers: set[Transfer] = dataclasses.field(default_factory=set)
    retry_time: float = 0.0
    has_failed_required_rows: bool = False
    """If so, the client gets no other requests until it has supplied one of them."""
    accepted_bursts: dict[Stream, IntervalSet] = dataclasses.field(default_factory=dict)
    """The blocks of the failed requests whose burst of unreadable samples is no outage, until they arrive."""


class UploadScheduler:
    def __init__(
        self, run: RunState, store: RowStore, copier: RowCopier, sessions: Sessions, environment: Environment
    ) -> None:
        """`run` is the committed state."""
        self._run = run
        self._store = store
        self._copier = copier
        self._sessions = sessions
        self._environment = environment
        self._states: dict[int, _Session] = defaultdict(_Session)
        self._uploads: dict[int, OpenUpload] = {}
        self._waiting_clients: set[int] = set()
        self._batches: dict[int, list[local.RequestUploads]] = defaultdict(list)
        self._sent_digests: dict[int, bytes] = {}
        """Of the weights that each gateway was sent last."""

    def begin_session(self, client: int) -> None:
        """The gateway may have passed an earlier request to this session, so the open transfers stay."""
        self._states[client] = _Session(transfers=self._states[client].transfers)

    def owes_blocks(self, client: int, runs: Iterable[BlockRun]) -> bool:
        """Return whether `client` has a session with an open request for one of these blocks."""
        transfers = self._states[client].transfers if client in self._sessions else ()
        return any(
            transfer.stream is stream
            and max(start, transfer.next_block) < min(stop, transfer.destination.stop)
            for stream, start, stop in runs
            for transfer in transfers
        )

    def handle_transfer_event(self, event: TransferEvent) -> OpenUpload | None:
        """Return None for a transfer that this scheduler has not requested."""
        if (upload := self._uploads.get(event.transfer_id)) is None:
            return None
        transfer, is_required, session, _ = upload
        if transfer.has_ended:
            del self._uploads[event.transfer_id]
            session.transfers.remove(transfer)
            session.required_count -= is_required
            session.ahead_count -= not is_required
        if has_failed := isinstance(event, local.TransferAborted):
            interval_s = wire.get_heartbeat_interval_s(self._run.settings.cluster.departure_timeout_s)
            session.retry_time = self._environment.get_time() + interval_s
            self._waiting_clients.add(transfer.stream.key.client)
        elif transfer.has_ended and (accepted := session.accepted_bursts.get(transfer.stream)):
            accepted.remove_interval(transfer.destination.start, transfer.destination.stop)
        if is_required and (has_failed or not session.retry_time):
            session.has_failed_required_rows = has_failed
        return upload

    def accept_burst(self, upload: OpenUpload) -> bool:
        """Repeat the request at once, with `accepts_bursts`. Return False if it was accepted before."""
        transfer, session, blocks = upload.transfer, upload.session, upload.transfer.destination
        accepted = session.accepted_bursts.setdefault(transfer.stream, IntervalSet())
        if accepted.contains_interval(blocks.start, blocks.stop):
            return False
        accepted.add_interval(blocks.start, blocks.stop)
        session.retry_time = 0.0
        return True

    def take_retrying_clients(self) -> set[int]:
        """Return the clients whose wait after a failed request has ended since the last call."""
        now = self._environment.get_time()
        clients = {client for client in self._waiting_clients if self._states[client].retry_time <= now}
        self._waiting_clients -= clients
        for client in clients:
            self._states[client].retry_time = 0.0
        return clients

    def request_required_rows(
        self, client: int, runs: Iterable[BlockRun], weights: RowWeights, window: int
    ) -> None:
        session, max_blocks = self._states[client], self._count_max_blocks(MAX_REQUEST_BYTES)
        if session.retry_time and session.has_failed_required_rows:
            return
        for stream, start, stop in runs:
            for gap_start, gap_stop in stream.reserved.list_gaps(start, stop):
                allocation = find_allocation(self._run, stream.key)
                for first_block in range(gap_start, gap_stop, max_blocks):
                    if allocation is None or session.required_count >= MAX_REQUIRED_REQUESTS:
                        return
                    blocks = BlockRun(stream, first_block, min(first_block + max_blocks, gap_stop))
                    self._add_request(blocks, allocation, weights, window, is_required=True)

    def request_target_rows(self, client: int, targets: Iterable[Target], weights: RowWeights) -> None:
        run, session, block_format = self._run, self._states[client], self._store.block_format
        if (
            session.retry_time
            or session.has_failed_required_rows
            or session.ahead_count >= MAX_AHEAD_REQUESTS
        ):
            return
        for target, stream in self._iterate_open_targets(client, targets, weights):
            first_block = max(target.start // block_format.row_count, stream.first_block)
            stop_block = block_format.count_blocks(target.stop)
            earlier_blocks = block_format.count_blocks(int(target.lead_rows / max(target.rows_per_rank, 1)))
            while gaps := stream.reserved.list_gaps(
                self._copier.skip_copied_blocks(stream, first_block), stop_block
            ):
                start, stop = gaps[0]
                max_blocks = self._count_max_blocks(self._compute_request_bytes(target))
                min_blocks = min(max_blocks, REFILL_FRACTION * (stop_block - first_block))
                if stop == stop_block and not target.is_last and stop - start < min_blocks:
                    return
                free_blocks = self._store.count_free_bytes(client) // block_format.stored_bytes
                lead_blocks = earlier_blocks + start - first_block
                stop = start + min(stop - start, max_blocks, lead_blocks + 1, free_blocks)
                if stop <= start or session.ahead_count >= MAX_AHEAD_REQUESTS:
                    return
                lead_rows = (start - first_block) * block_format.row_count * target.rows_per_rank
                window = _estimate_first_window(run, target.lead_rows + lead_rows)
                blocks = BlockRun(stream, start, stop)
                self._add_request(blocks, target.allocation, weights, window, is_required=False)

    def send_requests(self) -> None:
        while self._batches:
            gateway, batches = self._batches.popitem()
            for batch in batches:
                self._environment.send_to_gateway(gateway, batch)

    def _iterate_open_targets(
        self, client: int, targets: Iterable[Target], weights: RowWeights
    ) -> Iterator[tuple[Target, Stream]]:
        """Yield each target that has an unreserved block, with its stream."""
        block_rows = self._store.block_format.row_count
        for _, group in itertools.groupby(targets, lambda target: target.allocation.epoch):
            *head_targets, last = group
            stream = self._store.open_stream(
                build_stream_key(client, last.allocation, weights.weights_id), last.allocation
            )
            if stream.reserved.contains_interval(stream.first_block, stream.block_count):
                continue
            if (
                head_targets
                and (last.start, last.stop) == (0, last.allocation.sample_count)
                and stream.block_count <= self._count_max_blocks(self._compute_request_bytes(last))
            ):
                head_targets = []  # Each would cost a chunk, and divide the epoch's one request.
            for target in (*head_targets, last):
                first_block = max(target.start // block_rows, stream.first_block)
                if stream.reserved.find_next_gap(first_block) * block_rows < target.stop:
                    yield target, stream

    def _compute_request_bytes(self, target: Target) -> int:
        """Half of the bytes in transit are shared equally, and half in proportion to the clients' rows."""
        transit_bytes = min(MAX_TRANSIT_BYTES, self._run.settings.training.max_in_flight_bytes // 2)
        share = (1 / len(self._sessions) + 1 / max(target.rows_per_rank, 1)) / 2
        return max(MIN_REQUEST_BYTES, min(int(transit_bytes * share / MAX_AHEAD_REQUESTS), MAX_REQUEST_BYTES))

    def _count_max_blocks(self, byte_count: int) -> int:
        block_format = self._store.block_format
        return max(
            1, min(byte_count // block_format.stored_bytes, MAX_REQUEST_ROWS // block_format.row_count)
        )

    def _add_request(
        self, blocks: BlockRun, allocation: Allocation, weights: RowWeights, window: int, is_required: bool
    ) -> None:
        (stream, start, stop), block_format = blocks, self._store.block_format
        client, transfer = stream.key.client, self._store.begin_transfer(stream, start, stop)
        session, gateway = self._states[client], self._sessions.get_gateway(client)
        assert gateway is not None
        accepted = session.accepted_bursts.get(stream)
        accepts_bursts = bool(accepted and accepted.list_intervals(start, stop))
        self._uploads[transfer.transfer_id] = OpenUpload(transfer, is_required, session, accepts_bursts)
        session.transfers.add(transfer)
        session.required_count += is_required
        session.ahead_count += not is_required
        first_rank = start * block_format.row_count
        request = wire.RowRequest(
            transfer.transfer_id,
            weights.version,
            weights.digest,
            weights.content[:0],
            allocation,
            first_rank,
            min(stop * block_format.row_count, allocation.sample_count) - first_rank,
            wire.get_part_rows(block_format.stored_bytes) * block_format.row_count,
            window,
            wire.needs_pacing(
                len(self._sessions), len(self._sessions) * (stop - start) * stream.file.block_bytes
            ),
            accepts_bursts=accepts_bursts,
        )
        batches = self._batches[gateway]
        has_weights = self._sent_digests.get(gateway) == weights.digest
        if not (batches and has_weights):
            self._sent_digests[gateway] = weights.digest
            batches.append(
                local.RequestUploads([], self._store.layout, None if has_weights else weights.content)
            )
        batches[-1].uploads.append(local.Upload(client, request, transfer.destination))


def _estimate_first_window(run: RunState, lead_rows: float) -> int:
    """Assume the longest windows. Before the initialization, neither they nor the pool size are known."""
    if run.initialization is None:
        return 0
    if run.has_grouped_commits:
        return run.step_count + int(lead_rows) // run.settings.training.batch_size
    window_rows = run.initialization.pipeline.window_steps * run.settings.training.batch_size
    return run.window_count + int(lead_rows) // window_rows
