"""Stores each client's validation rows while it is online, so that no evaluation needs it.

Rules:
- A client finds the copies of its training samples when it loads them. So it uploads its validation rows
  after each epoch's training rows, and the previous upload stays until the new one is complete.
- An interrupted upload starts again from its first row. A failed one is reported, and repeated after a delay
  that doubles. One that is too large waits for the next session or epoch.
- An upload with a burst of unreadable samples is stored, but reported and repeated until the delay reaches
  `MAX_RETRY_DELAY_S`. A repetition that lacks more samples does not replace it.
- Validation rows take at most `MAX_STORE_FRACTION` of `max_prefetch_bytes`.
"""

import dataclasses
import logging
import math

import msgspec

from gpsl.ledger.commands import VALIDATION_EPOCH, Allocation, RecordValidationUploads, ValidationUpload
from gpsl.protocol.client_messages import ValidationReply, get_heartbeat_interval_s
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.epoch.inventory import build_split_context
from gpsl.replica.coordinator.membership.drop_guard import ALLOWED_UNREADABLE_SAMPLES
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.store import RowStore, Transfer
from gpsl.replica.coordinator.prefetch.streams import StreamKey, build_stream_key
from gpsl.replica.coordinator.prefetch.validation_streams import (
    count_unreadable_rows,
    covers_allocation,
    encode_reply,
    find_complete_stream,
    find_reply_blocks,
)
from gpsl.replica.coordinator.prefetch.weights import RowWeights
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.validation_requests import ValidationRequests
from gpsl.replica.messages.store_messages import WritePlaintext

logger = logging.getLogger(__name__)

MAX_STORE_FRACTION = 0.5
MAX_RETRY_DELAY_S = 300.0


@dataclasses.dataclass
class _Attempt:
    """The latest upload of a client's session."""

    key: StreamKey
    """That of its `last_allocation`."""
    retry_delay_s: float
    retry_time: float = 0.0
    burst_size: int = 0
    """The number of unreadable samples of the stored upload, if they may be an outage."""


@dataclasses.dataclass
class _OpenUpload:
    upload_id: int
    weights: RowWeights
    last_allocation: Allocation
    requests: ValidationRequests
    next_row: int = 0
    unreadable_count: int = 0
    entry: ValidationUpload | None = None
    reply: ValidationReply | None = None
    """The received reply, while it waits for the commit of `entry` or for room in the store."""
    transfer: Transfer | None = None


class ValidationUploader:
    def __init__(
        self, proposer: Proposer, store: RowStore, sessions: Sessions, environment: Environment
    ) -> None:
        assert proposer.proposed.run and proposer.committed.run
        self._run, self._committed = proposer.proposed.run, proposer.committed.run
        self._training = self._run.settings.training
        """Those of the clients' Task. A continuation proposes others before it ends their sessions."""
        self._proposer = proposer
        self._store = store
        self._sessions = sessions
        self._environment = environment
        self._uploads: dict[int, _OpenUpload] = {}
        self._attempts: dict[int, _Attempt] = {}
        self._problems: dict[int, str] = {}

    def get_problems(self) -> dict[int, str]:
        """Return the problem of each client whose last upload failed or had a burst."""
        return {
            client: problem
            for client, problem in self._problems.items()
            if not (self._run.is_finished or client in self._run.departures)
        }

    def begin_upload(self, client: int, last_allocation: Allocation, weights: RowWeights) -> bool:
        """Request the rows unless they are stored. Return False if the caller must try again later."""
        run, key = self._run, build_stream_key(client, last_allocation, weights.weights_id)
        if (attempt := self._attempts.get(client)) is None or attempt.key != key:
            attempt = _Attempt(key, get_heartbeat_interval_s(run.settings.cluster.departure_timeout_s))
        elif client in self._uploads or self._environment.get_time() < attempt.retry_time:
            return True
        if not any(
            covers_allocation(entry, last_allocation) and entry.weights_id == weights.weights_id
            for entry in self._list_complete_entries(client)
        ):
            attempt.burst_size = 0  # No stored upload is better than the next one.
        elif not attempt.burst_size or attempt.retry_delay_s >= MAX_RETRY_DELAY_S:
            self._problems.pop(client, None)
            return True
        requests = ValidationRequests(
            run, self._store.layout, len(self._proposer.proposed.clients), self._sessions
        )
        if client in self._uploads or not requests.has_capacity(len(self._uploads), weights.content):
            return False
        self._attempts[client] = attempt
        self._uploads[client] = _OpenUpload(next(self._proposer.ids), weights, last_allocation, requests)
        self._request_rows(client)
        return True

    def cancel_upload(self, client: int) -> None:
        self._uploads.pop(client, None)
        self._attempts.pop(client, None)

    def delete_uploads(self, client: int) -> None:
        """Make every replica delete the client's rows, and allow a new upload."""
        self.cancel_upload(client)
        if self._run.validation_uploads.get(client):
            self._proposer.propose(RecordValidationUploads(client, []))

    def is_uploading(self, client: int, upload_id: int) -> bool:
        return client in self._uploads and self._uploads[client].upload_id == upload_id

    def handle_reply(self, client: int, reply: ValidationReply) -> bool:
        """Return whether `reply` belongs to an upload."""
        if not self.is_uploading(client, reply.evaluation_id):
            return False
        upload = self._uploads[client]
        if not self._is_current(client):
            self.cancel_upload(client)
        elif reply.error:
            self._fail_upload(client, f"its validation failed with {reply.error}; see the client's log")
        elif reply.first_row != upload.next_row or upload.transfer:
            self._fail_upload(client, f"its reply starts at row {reply.first_row}, which was not requested")
        elif (entry := upload.entry or self._record_upload(client, reply.total_rows)) is None:
            detail = "those of all clients exceed half of training.max_prefetch_bytes"
            self._fail_upload(client, detail, may_retry=False)
        elif entry.total_rows != reply.total_rows:
            self._fail_upload(client, "its validation set changed during the upload")
        else:
            upload.unreadable_count += count_unreadable_rows(
                reply, reply.layout or self._store.layout, entry.max_rows
            )
            upload.entry, upload.reply = entry, reply
            if 0 < self._attempts[client].burst_size < upload.unreadable_count:
                self._end_upload(client)
            self.advance_upload(client)
        return True

    def handle_tick(self) -> None:
        for client in list(self._uploads):
            self.advance_upload(client)

    def advance_upload(self, client: int) -> None:
        if (upload := self._uploads.get(client)) is None:
            return
        entry, transfer = upload.entry, upload.transfer
        if not self._is_current(client) or (client not in self._sessions and not (upload.reply or transfer)):
            self.cancel_upload(client)
        elif upload.reply and entry in self._committed.validation_uploads.get(client, ()):
            self._store_reply(client)
        elif entry and transfer and transfer.has_ended:
            upload.transfer, upload.next_row = None, upload.next_row + entry.max_rows
            if upload.next_row < entry.total_rows:
                self._request_rows(client)
                return
            if not find_complete_stream(self._store, client, entry):
                self._fail_upload(client, "the store could not write them")
                return
            self._end_upload(client)
            self._check_burst(client, upload.unreadable_count)
            if len(self._run.validation_uploads[client]) > 1:
                self._proposer.propose(RecordValidationUploads(client, [entry]))

    def _check_burst(self, client: int, unreadable_count: int) -> None:
        """The samples that the last evaluation lacked are no burst."""
        known_count = self._run.evaluation.unreadable_samples.get(client, 0) if self._run.evaluation else 0
        is_burst = unreadable_count - known_count > ALLOWED_UNREADABLE_SAMPLES
        self._attempts[client].burst_size = unreadable_count if is_burst else 0
        if is_burst:
            self._report_problem(
                client, f"its stored validation rows lack {unreadable_count} unreadable samples"
            )
        else:
            self._problems.pop(client, None)

    def _end_upload(self, client: int) -> None:
        """The delay also applies if the store loses the rows of a complete upload."""
        del self._uploads[client]
        attempt = self._attempts[client]
        attempt.retry_time = self._environment.get_time() + attempt.retry_delay_s
        attempt.retry_delay_s = min(2 * attempt.retry_delay_s, MAX_RETRY_DELAY_S)

    def _fail_upload(self, client: int, detail: str, may_retry: bool = True) -> None:
        self._end_upload(client)
        if not may_retry:
            self._attempts[client].retry_time = math.inf
        if not self._attempts[client].burst_size:  # Otherwise, the previous upload is still stored.
            problem = f"its validation rows are not stored, so an evaluation needs it online: {detail}"
            self._report_problem(client, problem)

    def _report_problem(self, client: int, problem: str) -> None:
        if self._problems.get(client) != problem:
            logger.warning("client %r: %s", self._proposer.proposed.clients[client].name, problem)
        self._problems[client] = problem

    def _is_current(self, client: int) -> bool:
        run, upload = self._run, self._uploads[client]
        return (
            client not in run.departures
            and not run.is_finished
            and run.row_layout == upload.requests.layout
            and run.settings.training == self._training
            and upload.entry in (None, *run.validation_uploads.get(client, ()))
        )

    def _list_complete_entries(self, client: int) -> list[ValidationUpload]:
        entries = self._run.validation_uploads.get(client, ())
        return [entry for entry in entries if find_complete_stream(self._store, client, entry)]

    def _request_rows(self, client: int) -> None:
        upload = self._uploads[client]
        context = build_split_context(self._run, client, self._run.step_count + 1)  # It follows all uploads.
        context = msgspec.structs.replace(context, epoch=None)  # The rows must hold for later steps too.
        upload.requests.send_request(
            client, upload.upload_id, upload.weights.version, upload.weights.content, upload.next_row, context
        )

    def _record_upload(self, client: int, total_rows: int) -> ValidationUpload | None:
        """Propose the entry that makes every replica keep the stream. Return None if it is too large."""
        run, upload, block_format = self._run, self._uploads[client], self._store.block_format
        max_rows, weights = upload.requests.max_rows, upload.weights
        _, block_count = find_reply_blocks(self._store.layout, total_rows, max_rows, total_rows - 1)
        kept_entries = self._list_complete_entries(client)[-1:]
        replaced_entries = [
            entry for entry in run.validation_uploads.get(client, ()) if entry not in kept_entries
        ]
        kept_rows = run.validation_row_count - sum(
            entry.allocation.sample_count for entry in replaced_entries
        )
        total_blocks = block_count + kept_rows // block_format.row_count
        if (
            total_blocks * block_format.stored_bytes
            > MAX_STORE_FRACTION * run.settings.training.max_prefetch_bytes
        ):
            return None
        allocation = Allocation(
            VALIDATION_EPOCH, block_count * block_format.row_count, b"%d" % upload.upload_id
        )
        entry = ValidationUpload(
            allocation, weights.weights_id, weights.digest, upload.last_allocation, total_rows, max_rows
        )
        self._proposer.propose(RecordValidationUploads(client, [*kept_entries, entry]))
        self._proposer.call_when_committed(lambda: self.advance_upload(client))
        return entry

    def _store_reply(self, client: int) -> None:
        upload, store = self._uploads[client], self._store
        assert upload.entry and upload.reply
        entry, reply = upload.entry, upload.reply
        start, stop = find_reply_blocks(store.layout, entry.total_rows, entry.max_rows, reply.first_row)
        if store.count_free_bytes(client) < (stop - start) * store.block_format.stored_bytes:
            if not store.allows_disk(client):  # The memory may never have room, and other uploads wait.
                self._fail_upload(client, "its policy forbids the disk, and the leader's memory has no room")
            return
        stream = store.open_stream(
            build_stream_key(client, entry.allocation, entry.weights_id), entry.allocation
        )
        plaintext = encode_reply(reply, stream, stop - start)
        if plaintext is None or stream.reserved.list_intervals(start, stop):
            self._fail_upload(client, "its reply does not have the layout of the training rows")
            return
        upload.reply, upload.transfer = None, store.begin_transfer(stream, start, stop)
        command = WritePlaintext(upload.transfer.transfer_id, upload.transfer.destination, plaintext)
        self._environment.send_to_gateway(client % self._environment.gateway_count, command)
