"""An inventory round that awaits only the clients whose inventory the ledger lacks.

It derives from each recorded inventory the answer that the client would give now, so the epoch and its
boundary step do not depend on when an inventory was taken.
"""

from collections.abc import Container, Iterable

import numpy as np
from msgspec.structs import replace

from gpsl.ledger.commands import Allocation, OpenEpoch, RecordedInventory
from gpsl.ledger.epoch import resolve_head_ranks
from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import Inventory
from gpsl.replica.coordinator.epoch.inventory import InventoryRound
from gpsl.replica.coordinator.epoch.recorder import InventoryRecorder
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.sampling.permutation import build_sample_order, find_head_ranks
from gpsl.sampling.ranks import convert_positions_to_ranks
from gpsl.sampling.sampler import Selection


class RecordedRound(InventoryRound):
    def __init__(
        self,
        recorder: InventoryRecorder,
        request_id: int,
        run: RunState,
        tail: Selection | None,
        candidates: list[int],
        sessions: Sessions,
        now: float,
        offline_clients: Container[int] = (),
    ) -> None:
        self._recorder = recorder
        super().__init__(request_id, run, tail, candidates, sessions, now, offline_clients)

    def renew_inventories(self, clients: Iterable[int]) -> None:
        """Ask the connected `clients` again. The recorded inventory of one that disconnects still counts."""
        for client in sorted(self.inventories.keys() & clients):
            if client in self._sessions:
                super().discard_inventory(client)
                self._send_request(client)

    def discard_inventory(self, client: int) -> None:
        self.renew_inventories([client])

    def add_inventory(self, client: int, inventory: Inventory) -> bool:
        """The recorder must have had `inventory` before."""
        return self.adopt_inventory(client)

    def adopt_inventory(self, client: int) -> bool:
        """Stop awaiting `client` if the ledger has a sufficient inventory. Return whether it stopped now."""
        recorded = self._recorder.run.get_inventory(client, self._epoch)
        is_renewed = client in self._sessions and self._recorder.is_requested(client, self._epoch)
        if client not in self.missing_clients or recorded is None or is_renewed:
            return False
        offsets = self._list_tail_offsets(client)
        if max(offsets, default=-1) >= len(recorded.tail_candidates):
            return False
        self.missing_clients.remove(client)
        self.inventories[client] = self._derive_answer(client, recorded, offsets)
        return True

    def build_opening(self, roster_size: int) -> OpenEpoch:
        pending_epoch = super().build_opening(roster_size)
        for client, allocation in enumerate(pending_epoch.allocations):
            if allocation and (recorded := self._recorder.run.get_inventory(client, self._epoch)):
                pending_epoch.allocations[client] = _add_head_ranks(allocation, recorded)
        return pending_epoch

    def _request_inventory(self, client: int) -> None:
        if not self.adopt_inventory(client):
            self._send_request(client)

    def _send_request(self, client: int) -> None:
        tail_count = max(self._list_tail_offsets(client), default=-1) + 1
        self._recorder.request_inventory(client, self._epoch, tail_count)

    def _list_tail_offsets(self, client: int) -> list[int]:
        """Return the distance of each tail sample of `client` from its last rank."""
        allocation = self._run.epoch.get_allocation(client) if self._run.epoch else None
        if allocation is None or client not in self._tail_positions:
            return []
        ranks = convert_positions_to_ranks(
            np.array(self._tail_positions[client]), resolve_head_ranks(allocation, self._seed, client)
        )
        return [allocation.sample_count - 1 - rank for rank in ranks.tolist()]

    @property
    def _seed(self) -> int:
        return self._run.settings.training.get_order_seed()

    def _derive_answer(self, client: int, recorded: RecordedInventory, tail_offsets: list[int]) -> Inventory:
        allocation = recorded.allocation
        tail = {index for offset in tail_offsets if (index := recorded.tail_candidates[offset]) is not None}
        unreadable = set(recorded.unreadable_indices) - tail
        head = [index for index, _ in recorded.head_candidates if index not in tail]
        unreadable_ranks = tuple(rank for rank, index in enumerate(head) if index in unreadable)
        if len(unreadable_ranks) < len(unreadable):  # Only then is the client's whole head order needed.
            unreadable_ranks = find_head_ranks(
                allocation.sample_count, self._seed, self._epoch, client, tail, unreadable
            )
        return Inventory(
            self.request_id,
            allocation.sample_count,
            allocation.digest,
            tuple(sorted(tail | unreadable)),
            recorded.layout,
            unreadable_ranks,
            allocation.content_probes,
            recorded.input_magnitude,
            recorded.label_magnitude,
            allocation.is_reordered and bool(tail_offsets),
            allocation.probe_magnitude or 0.0,
        )


def list_head_indices(run: RunState, client: int, positions: list[int]) -> tuple[int, ...]:
    """Return the sample indices of `positions` in the pending epoch's head, if the ledger needs them."""
    assert run.pending_epoch
    head, recorded = run.pending_epoch.allocations[client], run.get_inventory(client, run.pending_epoch.epoch)
    if head is None or recorded is None or not run.records_inventories:
        return ()
    order = [index for index, _ in recorded.head_candidates if index not in head.excluded]
    if len(order) < head.head_count:
        seed = run.settings.training.get_order_seed()
        order = build_sample_order(
            head.sample_count, seed, head.epoch, client, head.head_count, head.excluded
        ).tolist()
    return tuple(order[position] for position in positions)


def _add_head_ranks(allocation: Allocation, recorded: RecordedInventory) -> Allocation:
    ranks = [rank for index, rank in recorded.head_candidates if index not in allocation.excluded]
    is_listed = len(ranks) >= allocation.head_count
    return replace(allocation, head_ranks=tuple(ranks[: allocation.head_count])) if is_listed else allocation
