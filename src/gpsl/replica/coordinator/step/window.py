"""One window in flight: its rows, each client's request, and the replies that are still missing.

When the ledger changes its rows, a client's request is revised as follows:
- The rows of its own slots are requested again only if they have changed, or the span does not hold them.
- If it is still uploading those rows, its revision waits for that reply.
"""

import enum

import numpy as np
from msgspec.structs import replace

from gpsl.ledger.commands import SealWindow
from gpsl.protocol.client_messages import PassChecksums, WindowSpec, needs_pacing
from gpsl.protocol.fixed_point import GradientFormat
from gpsl.replica.messages.gateway_messages import Assignment
from gpsl.replica.messages.window_buffer import WindowSpan
from gpsl.sampling.draws import SLOT_DTYPE, Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.schedule import NO_SAMPLE, Cursor, Selection
from gpsl.sampling.substitution import decode_sample_keys

_NO_ROWS = memoryview(b"")
_NO_CHECKSUMS = PassChecksums()


class Phase(enum.Enum):
    FORWARD = enum.auto()
    """Collecting activations."""
    TRAINING = enum.auto()
    BACKWARD = enum.auto()
    """Collecting weight gradients, and then the key of their sum."""
    UPDATING = enum.auto()


class Window:
    """The trainer sees rows in slot order. A client sees its own slots, and then its substitutes."""

    def __init__(
        self,
        spec: WindowSpec,
        span: WindowSpan,
        weights: memoryview,
        start: Cursor,
        selection: Selection,
        step_count: int,
        gradient_format: GradientFormat,
        requested_at: float,
    ) -> None:
        self.spec = spec
        self.span = span
        self.weights = weights
        self.has_new_weights = True
        """Whether they differ from the previous window's. A session gets unchanged weights once."""
        self.start = start
        self.selection = selection
        self.step_count = step_count
        self.gradient_format = replace(gradient_format, step_count=step_count)
        self.requested_at = requested_at
        self.phase = Phase.FORWARD
        self.phase_started_at = requested_at
        self.assignments = _assign_rows(selection)
        """Those of `selection`, in client order."""
        self._requests = dict(self.assignments)
        """Each client's last revision."""
        self.missing_clients = set(self.assignments)
        self.revised_clients: set[int] = set()
        """Their last revision has not been sent."""
        self._postponed_clients: set[int] = set()
        self.summing_gateways: set[int] = set()
        self.checksums: dict[int, PassChecksums] = {}
        """Of each client's rows in the span."""
        self.key_holder = -1
        self.sum_key = b""
        self.seal: SealWindow
        """Describes the last training pass."""
        client_count = len(self.assignments)
        byte_count = span.shape.region_bytes[0] + client_count * max(len(weights), span.shape.sum_bytes)
        self.is_paced = needs_pacing(client_count, byte_count)

    @property
    def hole_offsets(self) -> bytes:
        return self.selection.hole_offsets.astype(INDEX_DTYPE).tobytes()

    def get_request(self, client: int, needs_rows: bool) -> Assignment:
        request = self._requests[client]
        return request if needs_rows else replace(request, first_row=_count_rows(request))

    def count_rows(self, client: int) -> int:
        return _count_rows(self._requests[client])

    def get_requested_positions(self, client: int, revision: int) -> list[int]:
        """Return an empty list unless the window awaits a reply to that revision."""
        if client not in self.missing_clients or self._requests[client].revision != revision:
            return []
        return _decode_indices(self._requests[client].positions)

    def uses_sample(self, client: int, position: int) -> bool:
        return bool(position in self.selection.positions[self.selection.clients == client])

    def computes_sample(self, client: int, position: int) -> bool:
        """Unlike `uses_sample`, this holds for an own slot whose sample an earlier window has taken."""
        return client in self.assignments and position in _decode_indices(self.assignments[client].positions)

    def add_rows(self, client: int, revision: int, checksums: PassChecksums = _NO_CHECKSUMS) -> bool:
        """Return whether the window was waiting for this forward reply."""
        is_awaited = self.phase is Phase.FORWARD and client in self.missing_clients
        if not is_awaited or self._requests[client].revision != revision:
            return False
        self.missing_clients.remove(client)
        if self._requests[client].first_row:
            checksums = replace(self.checksums[client], substitutes=checksums.substitutes)
        self.checksums[client] = checksums
        if client in self._postponed_clients:
            self._revise_request(client, keeps_own_rows=True)
        return True

    def add_gradient(self, client: int, gateway: int) -> bool:
        """Return whether the window was waiting for the gradient that `gateway` has added to its sum."""
        if self.phase is not Phase.BACKWARD or client not in self.missing_clients:
            return False
        self.missing_clients.remove(client)
        self.summing_gateways.add(gateway)
        return True

    def begin_backward(self, now: float, input_checksum: bytes, gradient_checksum: bytes) -> None:
        """A window that does not train the client layers passes through this phase without a request."""
        if self.spec.trains_client:
            self.missing_clients = set(self.assignments)
            # The largest client is likely to hold the next key too, whose request then need not wait.
            self.key_holder = max(self.assignments.values(), key=_count_rows).client
            self.seal = SealWindow(
                self.spec.window, self.spec.attempt, self.step_count, input_checksum, gradient_checksum
            )
        self.phase, self.phase_started_at = Phase.BACKWARD, now

    def restart_training(self, now: float) -> None:
        """Return to the forward phase. Rows are requested again only if gradients have overwritten them."""
        self.phase, self.phase_started_at = Phase.FORWARD, now
        self.summing_gateways, self.missing_clients, self.sum_key = set(), set(), b""
        for client in self.assignments if self.spec.trains_client else ():
            self._revise_request(client, keeps_own_rows=self.span.gradient_offset is not None)
        if self.span.gradient_offset is not None:
            self.missing_clients.clear()

    def revise_rows(self, start: Cursor, selection: Selection, is_active: Array) -> set[int] | None:
        """Adopt `selection`. Return the clients whose requests are void, or None if no row has changed."""
        is_unchanged = has_same_rows(self.selection, selection)
        self.start, self.selection = start, selection
        absent_clients = self._requests.keys() & np.flatnonzero(~is_active).tolist()
        for clients in (self.missing_clients, self.revised_clients, self._postponed_clients):
            clients -= absent_clients  # One with an empty request has no row that could change.
        if is_unchanged:
            return None
        assert self.phase is Phase.FORWARD, "the rows of a trained window do not change"
        previous, self.assignments = self.assignments, _assign_rows(selection)
        for client in (previous.keys() | self.assignments.keys()) - absent_clients:
            if (old := _get_assignment(previous, client)) == (
                new := _get_assignment(self.assignments, client)
            ):
                continue
            keeps_own_rows = _get_own_rows(old) == _get_own_rows(new) and set(
                _decode_indices(old.moved_offsets)
            ).issubset(_decode_indices(new.moved_offsets))
            request = _get_assignment(self._requests, client)
            is_uploading = client in self.missing_clients and request.first_row == 0
            if (
                keeps_own_rows
                and is_uploading
                and not (request.substitute_count or client in self.revised_clients)
            ):
                self._postponed_clients.add(client)
            else:
                self._revise_request(client, keeps_own_rows and not is_uploading)
        return absent_clients | self.revised_clients

    def _revise_request(self, client: int, keeps_own_rows: bool) -> None:
        assignment = _get_assignment(self.assignments, client)
        self._requests[client] = replace(
            assignment,
            revision=_get_assignment(self._requests, client).revision + 1,
            first_row=_count_rows(assignment) - assignment.substitute_count if keeps_own_rows else 0,
        )
        self._postponed_clients.discard(client)
        self.missing_clients.add(client)
        self.revised_clients.add(client)


def has_same_rows(first: Selection, second: Selection) -> bool:
    fields = ("clients", "positions", "hole_offsets", "moved_keys")
    return all(np.array_equal(getattr(first, name), getattr(second, name)) for name in fields)


def _assign_rows(selection: Selection) -> dict[int, Assignment]:
    clients, positions, holes = selection.clients, selection.positions, selection.hole_offsets
    offsets = np.arange(len(clients))
    moved_offsets: dict[int, bytes] = {}
    if len(holes):
        is_moved = selection.moved_keys != NO_SAMPLE
        offsets = np.concatenate([offsets, holes])
        clients, positions = clients[offsets], positions[offsets]
        clients[holes[is_moved]], positions[holes[is_moved]] = decode_sample_keys(
            selection.moved_keys[is_moved]
        )
        for client, offset in zip(
            clients[holes[is_moved]].tolist(), holes[is_moved].astype(INDEX_DTYPE), strict=True
        ):
            moved_offsets[client] = moved_offsets.get(client, b"") + offset.tobytes()
        clients, positions, offsets = (
            np.delete(array, holes[~is_moved]) for array in (clients, positions, offsets)
        )
    order = np.argsort(clients.astype(SLOT_DTYPE, copy=False), kind="stable")
    position_bytes, offset_bytes = _view_bytes(positions[order]), _view_bytes(offsets[order])
    byte_counts = np.bincount(clients) * INDEX_DTYPE.itemsize
    substitute_counts = np.bincount(selection.clients[holes], minlength=len(byte_counts))
    stops, participants = np.cumsum(byte_counts), np.flatnonzero(byte_counts)
    columns = (
        participants,
        *(column[participants] for column in (stops - byte_counts, stops, substitute_counts)),
    )
    return {
        client: Assignment(
            client,
            position_bytes[start:stop],
            offset_bytes[start:stop],
            count,
            moved_offsets.get(client, b""),
        )
        for client, start, stop, count in zip(*(column.tolist() for column in columns), strict=True)
    }


def _get_assignment(assignments: dict[int, Assignment], client: int) -> Assignment:
    """A client that loses all its rows gets an empty request, and records that."""
    return assignments.get(client) or Assignment(client, _NO_ROWS, _NO_ROWS)


def _count_rows(assignment: Assignment) -> int:
    return len(assignment.positions) // INDEX_DTYPE.itemsize


def _get_own_rows(assignment: Assignment) -> tuple[memoryview, memoryview]:
    byte_count = len(assignment.positions) - assignment.substitute_count * INDEX_DTYPE.itemsize
    return assignment.positions[:byte_count], assignment.offsets[:byte_count]


def _decode_indices(data: bytes | memoryview) -> list[int]:
    indices: list[int] = np.frombuffer(data, INDEX_DTYPE).tolist()
    return indices


def _view_bytes(indices: Array) -> memoryview:
    return indices.astype(INDEX_DTYPE, copy=False).view(np.uint8).data
