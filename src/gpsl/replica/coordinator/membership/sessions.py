"""The leader's table of client sessions."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable

from gpsl.protocol.client_messages import ControlRequest
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.messages.gateway_messages import CloseSession, MaskingKeys, SendToClient
from gpsl.transport.key_agreement import MaskingKey


class Sessions:
    """Maps each client with a session to its gateway. A request for any other client is discarded."""

    def __init__(self, environment: Environment, spans: Spans) -> None:
        self.moving_clients: Counter[int] = Counter()
        """The clients whose previous gateway may still write their rows, or report a reply."""
        self._spans = spans
        self._last_gateways: dict[int, int] = {}
        self._environment = environment
        self._gateways: dict[int, int] = {}
        self._close_times: dict[int, float] = {}
        self._keys: dict[int, MaskingKey] = {}
        self._unpublished_keys: dict[int, MaskingKey] = {}

    def __contains__(self, client: int) -> bool:
        return client in self._gateways

    def __len__(self) -> int:
        return len(self._gateways)

    def open_session(self, client: int, gateway: int) -> None:
        # If the two events were reordered, this closes the live session, and the client reconnects.
        if (previous := self._last_gateways.get(client, gateway)) != gateway:
            self._environment.send_to_gateway(previous, CloseSession(client))
            self.moving_clients[client] += 1
            self._spans.call_after_barrier(lambda: self._finish_move(client))
        self._gateways[client] = self._last_gateways[client] = gateway

    def record_masking_key(self, client: int, key: MaskingKey) -> bool:
        """Return whether `key` replaces another one, whose masks the client can no longer derive."""
        previous = self._keys.get(client)
        if previous != key:
            self._keys[client] = self._unpublished_keys[client] = key
        return previous is not None and previous.public_key != key.public_key

    def get_masking_key(self, client: int) -> MaskingKey:
        return self._keys[client]

    def publish_masking_keys(self) -> None:
        if keys := self._unpublished_keys:
            self._unpublished_keys = {}
            broadcast_command(self._environment, MaskingKeys(keys))

    def get_gateway(self, client: int) -> int | None:
        return self._gateways.get(client)

    def refuse_session(self, client: int, gateway: int) -> None:
        self._environment.send_to_gateway(gateway, CloseSession(client, is_refused=True))
        self.close_session(client, gateway)

    def abort_session(self, client: int, on_aborted: Callable[[], None]) -> None:
        """Call `on_aborted` when no gateway can receive a reply to any earlier request of `client`."""
        broadcast_command(self._environment, CloseSession(client))
        self._spans.call_after_barrier(on_aborted)

    def close_session(self, client: int, gateway: int) -> None:
        if self._gateways.get(client) == gateway:
            del self._gateways[client]
            self._close_times[client] = self._environment.get_time()

    def get_absence_s(self, client: int) -> float:
        """Return for how long `client` has had no session, or infinity if this leader has seen none."""
        now = self._environment.get_time()
        return 0.0 if client in self else now - self._close_times.get(client, -math.inf)

    def send_request(self, client: int, request: ControlRequest, reply_bytes: int = 0) -> None:
        if client in self._gateways:
            self._environment.send_to_gateway(
                self._gateways[client], SendToClient(client, request, reply_bytes)
            )

    def group_by_gateway(self, clients: Iterable[int]) -> dict[int, list[int]]:
        groups = defaultdict(list)
        for client in clients:
            if (gateway := self._gateways.get(client)) is not None:
                groups[gateway].append(client)
        return groups

    def _finish_move(self, client: int) -> None:
        self.moving_clients -= Counter([client])
