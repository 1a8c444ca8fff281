"""Tells the gateways what a client must know of its membership before it gets any link."""

import itertools

from gpsl.ledger.run_state import RunState
from gpsl.replica.messages.gateway_messages import MembershipUpdate


class MembershipFeed:
    """Each `run` is the committed state, which only gains members and invalidated ranges."""

    def __init__(self) -> None:
        self._client_count = 0
        self._inherited_clients: list[int] = []
        self._range_counts: dict[int, int] = {}

    def take_update(self, run: RunState) -> MembershipUpdate:
        """Return the additions since the last call."""
        new_count = len(run.max_sample_counts) - self._client_count
        clients = [*self._inherited_clients, *itertools.islice(reversed(run.max_sample_counts), new_count)]
        members = [client for client in clients if client not in run.inherited_clients]
        self._inherited_clients = [client for client in clients if client in run.inherited_clients]
        ranges = {
            client: list(entries)
            for client, entries in run.invalidated_ranges.items()
            if len(entries) > self._range_counts.get(client, 0)
        }
        self._client_count += new_count
        self._range_counts |= {client: len(entries) for client, entries in ranges.items()}
        return MembershipUpdate(members, ranges)
