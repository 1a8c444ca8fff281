"""Takes inventories that do not depend on the boundary step's slots, and records them in the ledger.

Without a backward phase, training needs a client only for its rows. So that no epoch needs it at a particular
moment either, a client lists the next epoch as soon as it has uploaded the rows of the previous one.
"""

from collections.abc import Callable, Iterable

from gpsl.ledger.commands import Allocation, RecordedInventory, RecordInventory
from gpsl.protocol.client_messages import Inventory, InventoryRequest
from gpsl.replica.coordinator.epoch.inventory import build_allocation, build_split_context, get_current_limits
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.sampling.boundary import count_boundary_candidates

MAX_EPOCHS_AHEAD = 4
"""The epochs that may be inventoried ahead with `max_prefetch_bytes`; otherwise it is 1. A sample that a
client adds misses at most this many epochs."""
_ENCODED_CANDIDATE_BYTES = 16
_POOL_MARGIN = 2
"""Before the first epoch, the candidates suffice for a pool this much smaller than the reported one."""


class InventoryRecorder:
    def __init__(self, proposer: Proposer, sessions: Sessions) -> None:
        assert proposer.proposed.run
        self.run = proposer.proposed.run
        self._training = self.run.settings.training
        self._proposer = proposer
        self._sessions = sessions
        self._requests: dict[int, InventoryRequest] = {}
        """The unanswered request of each client."""

    def request_inventory(self, client: int, epoch: int, min_tail_count: int = 0) -> None:
        """Send a request that covers at least `min_tail_count` tail candidates."""
        run, previous = self.run, self._get_allocation(client, epoch - 1)
        pending = self._get_pending_request(client)
        if pending and pending.epoch == epoch and pending.tail_candidate_count >= min_tail_count:
            self.repeat_request(client)
            return
        tail_count = head_count = 0
        if epoch:
            sample_count = previous.sample_count if previous else run.max_sample_counts.get(client, 0)
            pool_size = run.count_reported_samples() // (1 if run.epoch else _POOL_MARGIN)
            head_count = count_boundary_candidates(sample_count, pool_size, run.settings.training.batch_size)
            # A client without a tail need not have the previous list any more.
            is_next = epoch == run.next_epoch_index
            if previous and not (
                run.epoch and is_next and not run.epoch.sampler.get_remaining_counts()[client]
            ):
                tail_count = min(max(head_count, min_tail_count), sample_count)
        context = build_split_context(run, client, run.step_count)
        self._requests[client] = InventoryRequest(
            next(self._proposer.ids), epoch, previous, [], context, tail_count, head_count
        )
        self.repeat_request(client)

    def repeat_request(self, client: int) -> None:
        """The request keeps its id, because a slow load can outlast its connection."""
        if request := self._get_pending_request(client):
            candidate_count = request.tail_candidate_count + request.head_candidate_count
            self._sessions.send_request(client, request, _ENCODED_CANDIDATE_BYTES * candidate_count)

    def cancel_request(self, client: int) -> None:
        self._requests.pop(client, None)

    def is_requested(self, client: int, epoch: int) -> bool:
        return client in self._requests and self._requests[client].epoch == epoch

    def request_next_inventories(
        self, clients: Iterable[int], has_uploaded_epoch: Callable[[int, int], bool]
    ) -> None:
        """Ask each of `clients` that has uploaded its last known epoch for its next inventory."""
        run = self.run
        if not run.records_inventories or run.is_finished:
            return
        last_epoch = self._find_last_needed_epoch()
        for client in clients:
            epoch = run.next_epoch_index + len(run.inventories.get(client, ()))
            if epoch > last_epoch or client in run.departures:
                continue
            allocation = self._get_allocation(client, epoch - 1)
            if (
                not self._get_pending_request(client)
                and self._is_recordable(client, epoch)
                and not self.is_suspect(client, epoch - 1)
                and not (allocation and allocation.sample_count and not has_uploaded_epoch(client, epoch - 1))
            ):
                self.request_inventory(client, epoch)

    def is_suspect(self, client: int, epoch: int) -> bool:
        """Return whether the recorded inventory lacks samples or has another layout, as after an outage."""
        inventory, previous = self.run.get_inventory(client, epoch), self._get_allocation(client, epoch - 1)
        if inventory is None or self.run.initialization is None:
            return False
        return inventory.layout not in (None, self.run.initialization.layout) or (
            previous is not None and inventory.allocation.sample_count < previous.sample_count
        )

    def record_inventory(self, client: int, reply: Inventory) -> bool:
        """Propose a valid answer to the unanswered request of `client`. Return whether `reply` was one."""
        request = self._get_pending_request(client)
        if request is None or request.request_id != reply.request_id or not _is_valid(request, reply):
            return False
        if self.run.settings.training != self._training:
            return False  # The client has listed its samples with the Task that a continuation replaces.
        del self._requests[client]
        inventory = RecordedInventory(
            build_allocation(self.run, client, request.epoch, reply, 0, *get_current_limits(self.run)),
            reply.layout,
            reply.input_magnitude,
            reply.label_magnitude,
            reply.tail_candidates,
            reply.head_candidates,
        )
        self._proposer.propose(RecordInventory(client, inventory, reply.split_summary))
        return True

    def _get_pending_request(self, client: int) -> InventoryRequest | None:
        """Discard a request whose epoch has opened, or whose previous sample list has been replaced."""
        if request := self._requests.get(client):
            allocations = request.previous_allocation, self._get_allocation(client, request.epoch - 1)
            digests = {allocation and allocation.digest for allocation in allocations}
            if len(digests) > 1 or not self._is_recordable(client, request.epoch):
                del self._requests[client]
        return self._requests.get(client)

    def _is_recordable(self, client: int, epoch: int) -> bool:
        run = self.run
        return (
            bool(run.pending_epoch) <= epoch - run.next_epoch_index <= len(run.inventories.get(client, ()))
            and not run.is_epoch_provisional
        )

    def _get_allocation(self, client: int, epoch: int) -> Allocation | None:
        if self.run.epoch and self.run.epoch.index == epoch:
            return self.run.epoch.get_allocation(client)
        inventory = self.run.get_inventory(client, epoch)
        return inventory.allocation if inventory else None

    def _find_last_needed_epoch(self) -> int:
        run, training = self.run, self.run.settings.training
        epoch_count = MAX_EPOCHS_AHEAD if training.max_prefetch_bytes else 1
        if training.max_steps:
            row_count = (training.max_steps - run.step_count) * training.batch_size
            pool_size = run.count_reported_samples()
            epoch_count = min(epoch_count, -((run.get_remaining_samples() - row_count) // pool_size))
        return min(run.next_epoch_index - 1 + epoch_count, training.epochs)


def _is_valid(request: InventoryRequest, reply: Inventory) -> bool:
    tail = [index for index in reply.tail_candidates if index is not None]
    columns = [tail, *zip(*reply.head_candidates, strict=True)]
    return (
        not reply.excluded
        and len(reply.tail_candidates) == request.tail_candidate_count
        and len(reply.head_candidates) <= request.head_candidate_count + request.tail_candidate_count
        and all(len(set(values)) == len(values) for values in columns)
        and all(value < reply.sample_count for values in columns for value in values)
    )
