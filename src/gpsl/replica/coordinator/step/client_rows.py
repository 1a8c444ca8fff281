"""The requests for a window's rows, and the forward replies that are still missing.

When the ledger changes its rows, a client's request is revised as follows:
- The rows of its own slots are requested again only if they have changed, or the span does not hold them.
- If it is still uploading those rows, its revision waits for that reply.
"""

import numpy as np
from msgspec.structs import replace

from gpsl.protocol.client_messages import PassChecksums
from gpsl.replica.coordinator.step.position_search import PositionSearch
from gpsl.replica.messages.gateway_messages import Assignment
from gpsl.sampling.draws import SLOT_DTYPE, Array
from gpsl.sampling.permutation import INDEX_DTYPE
from gpsl.sampling.sampler import NO_SAMPLE, Selection
from gpsl.sampling.substitution import decode_sample_keys

_NO_ROWS = memoryview(b"")
_NO_CHECKSUMS = PassChecksums()


class ClientRows:
    """The trainer sees rows in slot order. A client sees its own slots, and then its substitutes."""

    def __init__(self, selection: Selection | None) -> None:
        """`selection` is None if the row store supplies the rows."""
        self.assignments = _assign_rows(selection) if selection else {}
        """Each participant's rows, in client order."""
        self._search = PositionSearch()
        self._requests = dict(self.assignments)
        """Each client's last revision."""
        self.missing_clients = set(self.assignments)
        self.revised_clients: set[int] = set()
        """The clients whose last revision has not been sent."""
        self._postponed_clients: set[int] = set()
        self.checksums: dict[int, PassChecksums] = {}
        """The checksums of each client's rows in the span, in the order of their first arrival."""

    def get_request(self, client: int, needs_rows: bool) -> Assignment:
        request = self._requests[client]
        return request if needs_rows else replace(request, first_row=_count_rows(request))

    def count_rows(self, client: int) -> int:
        return _count_rows(self._requests[client])

    def get_requested_positions(self, client: int, revision: int) -> list[int]:
        """Return an empty list unless `revision` is the last one."""
        if self._requests[client].revision != revision:
            return []
        return _decode_indices(self._requests[client].positions)

    def computes_sample(self, client: int, position: int) -> bool:
        """Unlike `uses_sample`, this holds for an own slot whose sample an earlier window has taken."""
        return client in self.assignments and self._search.has_position(
            self.assignments,
            client,
            position,
            lambda: np.frombuffer(self.assignments[client].positions, INDEX_DTYPE),
        )

    def add_rows(self, client: int, revision: int, checksums: PassChecksums = _NO_CHECKSUMS) -> bool:
        """Return whether the window was waiting for this forward reply."""
        if client not in self.missing_clients or self._requests[client].revision != revision:
            return False
        self.missing_clients.remove(client)
        if self._requests[client].first_row:
            checksums = replace(self.checksums[client], substitutes=checksums.substitutes)
        self.checksums[client] = checksums
        if client in self._postponed_clients:
            self._revise_request(client, keeps_own_rows=True)
        return True

    def repeat_requests(self, keeps_rows: bool) -> None:
        """Revise every request. With `keeps_rows`, the span still holds the rows, so no reply is awaited."""
        for client in self.assignments:
            self._revise_request(client, keeps_own_rows=keeps_rows)
        if keeps_rows:
            self.missing_clients.clear()

    def remove_absent_clients(self, is_active: Array) -> set[int]:
        """Stop awaiting the requested clients that are not active, and return them."""
        absent_clients = self._requests.keys() & np.flatnonzero(~is_active).tolist()
        for clients in (self.missing_clients, self.revised_clients, self._postponed_clients):
            clients -= absent_clients  # One with an empty request has no row that could change.
        return absent_clients

    def revise_requests(self, selection: Selection, absent_clients: set[int]) -> None:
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


def _assign_rows(selection: Selection) -> dict[int, Assignment]:
    clients, positions, holes = selection.clients, selection.positions, selection.substituted_row_offsets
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
