"""Keeps each client's last inventory request and its answer from one round to the next.

A membership event ends a round, or voids the opening that followed it. Each new request id costs a client one
`load_dataset` call, so the next round asks only the clients whose request has changed.
"""

import dataclasses

from msgspec.structs import replace

from gpsl.protocol.client_messages import Inventory, InventoryRequest
from gpsl.replica.coordinator.membership.sessions import Sessions

_ENCODED_INDEX_BYTES = 5


@dataclasses.dataclass
class _Exchange:
    request: InventoryRequest
    is_sent: bool = False
    """Whether the client's current session has had `request`."""
    answer: Inventory | None = None
    confirmation_count: int = 0


class InventoryRequests:
    def __init__(self, sessions: Sessions) -> None:
        self._sessions = sessions
        self._exchanges: dict[int, _Exchange] = {}

    def request_inventory(self, client: int, request: InventoryRequest) -> Inventory | None:
        """Return the answer if `client` has given one to a request that differs only in its id."""
        exchange = self._exchanges.get(client)
        if exchange is None or exchange.request != replace(request, request_id=exchange.request.request_id):
            exchange = self._exchanges[client] = _Exchange(request)
        if exchange.answer is None and not exchange.is_sent:
            exchange.is_sent = True
            reply_bytes = _ENCODED_INDEX_BYTES * len(request.tail_positions)
            request = replace(exchange.request, confirmation_count=exchange.confirmation_count)
            self._sessions.send_request(client, request, reply_bytes)
        return exchange.answer

    def is_pending(self, client: int, request_id: int) -> bool:
        exchange = self._exchanges.get(client)
        return bool(exchange and exchange.answer is None and exchange.request.request_id == request_id)

    def add_answer(self, client: int, inventory: Inventory) -> bool:
        """Keep a valid answer to the pending request of `client`. Return whether `inventory` was one."""
        if not (self.is_pending(client, inventory.request_id) and _is_valid(inventory)):
            return False
        self._exchanges[client].answer = inventory
        return True

    def handle_session_opened(self, client: int) -> None:
        """A repeated request keeps its id, because a slow load can outlast its connection."""
        if exchange := self._exchanges.get(client):
            exchange.is_sent = False

    def require_confirmation(self, client: int) -> None:
        """The request keeps its id, so the client loads its dataset again only if that may have changed."""
        if exchange := self._exchanges.get(client):
            exchange.answer, exchange.is_sent = None, False
            exchange.confirmation_count += 1

    def discard_answer(self, client: int) -> None:
        if client in self._exchanges and self._exchanges[client].answer:
            del self._exchanges[client]

    def discard_all(self) -> None:
        self._exchanges.clear()


def count_eligible_samples(inventory: Inventory) -> int:
    """Count the samples outside the tail, with the unreadable ones: which are known depends on timing."""
    return inventory.sample_count - len(set(inventory.excluded)) + len(set(inventory.unreadable_ranks))


def _is_valid(inventory: Inventory) -> bool:
    eligible_count = count_eligible_samples(inventory)
    return all(index < inventory.sample_count for index in inventory.excluded) and all(
        rank < eligible_count <= inventory.sample_count for rank in inventory.unreadable_ranks
    )
