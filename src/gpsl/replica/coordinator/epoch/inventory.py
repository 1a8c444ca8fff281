"""Collects the clients' sample counts before an epoch, and draws the boundary step's head."""

import statistics
from collections import Counter
from collections.abc import Container, Iterable

import numpy as np

from gpsl.ledger.commands import Allocation, OpenEpoch
from gpsl.ledger.layout import Layout
from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import Inventory, InventoryRequest, SplitContext
from gpsl.replica.coordinator.epoch.inventory_requests import InventoryRequests, count_eligible_samples
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.sampling.draws import MAX_POOL_SAMPLES, draw_head_slots
from gpsl.sampling.sampler import Selection


class InventoryRound:
    """Valid until the epoch's tail changes."""

    def __init__(
        self,
        request_id: int,
        run: RunState,
        tail: Selection | None,
        candidates: list[int],
        sessions: Sessions,
        now: float,
        offline_clients: Container[int] = (),
        requests: InventoryRequests | None = None,
    ) -> None:
        """`requests` has those of the earlier rounds."""
        self.started_at = now
        self.inventories: dict[int, Inventory] = {}
        self.missing_clients: set[int] = set()
        self.timed_out_clients: set[int] = set()
        """Departed clients that are no longer awaited. An answer still counts."""
        self._rejoined_clients: set[int] = set()
        """The clients that are awaited again after a timeout. That happens once, since a defective client
        reconnects for ever."""
        self._offline_clients = offline_clients
        self._candidates: set[int] = set()
        self.request_id = request_id
        self._run = run
        self._epoch = run.next_epoch_index
        self._sessions = sessions
        self._requests = requests or InventoryRequests(sessions)
        self._tail_count = len(tail.clients) if tail and not run.is_epoch_provisional else 0
        self._tail_positions: dict[int, list[int]] = {}
        for client, position in (
            zip(tail.clients.tolist(), tail.positions.tolist(), strict=True) if tail else ()
        ):
            self._tail_positions.setdefault(client, []).append(position)
        self.set_candidates(candidates)

    def set_candidates(self, candidates: list[int]) -> bool:
        """Request the inventories of the added clients, and keep the others. Return whether any changed."""
        previous, self._candidates = self._candidates, set(candidates)
        for client in previous - self._candidates:
            self.missing_clients.discard(client)
            self.inventories.pop(client, None)
        for client in sorted(self._candidates - previous):
            self.missing_clients.add(client)
            self.handle_session_opened(client)
        return previous != self._candidates

    def handle_session_opened(self, client: int) -> None:
        if client in self.timed_out_clients and client not in self._rejoined_clients:
            self.timed_out_clients.remove(client)
            self._rejoined_clients.add(client)
        if client in self.missing_clients:
            self._request_inventory(client)

    def discard_inventory(self, client: int) -> None:
        """Await `client` again, because another process with other data may have taken over."""
        if self.inventories.pop(client, None):
            self.missing_clients.add(client)

    def get_sample_counts(self) -> dict[int, int]:
        return {client: inventory.sample_count for client, inventory in self.inventories.items()}

    def has_new_data(self, client: int) -> bool:
        """Return whether `client` has reported other data than it has in the current epoch."""
        inventory = self.inventories.get(client)
        allocation = self._run.epoch.get_allocation(client) if self._run.epoch else None
        return inventory is not None and (
            allocation is None
            or (inventory.digest, inventory.content_probes) != (allocation.digest, allocation.content_probes)
        )

    def add_inventory(self, client: int, inventory: Inventory) -> bool:
        """Keep a valid answer to this round. Return whether it was one."""
        if not self._requests.add_answer(client, inventory):
            return False
        if client not in self.missing_clients:
            self._requests.discard_answer(client)  # If it becomes a candidate again, it needs a new request.
            return False
        self._accept_answer(client, inventory)
        return True

    def is_superseded(self, client: int, request_id: int) -> bool:
        return request_id < self.request_id and not self._requests.is_pending(client, request_id)

    def get_awaited_clients(self) -> set[int]:
        """A departed client enters if it answers, so it is awaited unless it is known to be offline."""
        run = self._run
        lacks_no_sample = self._epoch >= run.settings.training.epochs  # It only lends some to the last step.
        return {
            client
            for client in self.missing_clients - self.timed_out_clients
            if client not in run.departures
            or client in self._sessions
            or not (lacks_no_sample or client in self._offline_clients)
        }

    def get_majority_layout(self) -> Layout | None:
        """In an evaluation, a client without training samples reports its validation layout.

        That counts only if no client has a training layout, because its labels may have another type.
        """
        entries = [inventory for _, inventory in sorted(self.inventories.items()) if inventory.layout]
        layouts = Counter(entry.layout for entry in [e for e in entries if e.sample_count] or entries)
        return layouts.most_common(1)[0][0] if layouts else None

    def check_pool(self) -> str:
        """Return why the epoch cannot open with these inventories, or an empty string."""
        batch_size = self._run.settings.training.batch_size
        pool_samples = sum(inventory.sample_count for inventory in self.inventories.values())
        if self._run.settings.is_evaluation and self.inventories and pool_samples < batch_size:
            return ""
        excluded_count = sum(len(set(inventory.excluded)) for inventory in self.inventories.values())
        if pool_samples < batch_size:
            return f"the pool has {pool_samples} samples, too few for batch_size = {batch_size}"
        if pool_samples - excluded_count < -self._tail_count % batch_size:
            return (
                f"the pool has {pool_samples} samples, too few for batch_size = {batch_size}, "
                f"because {excluded_count} are unreadable or already in the epoch's last step"
            )
        if pool_samples > MAX_POOL_SAMPLES:
            return f"the pool has {pool_samples} samples, more than the limit of {MAX_POOL_SAMPLES}"
        return ""

    def build_opening(self, roster_size: int) -> OpenEpoch:
        training = self._run.settings.training
        eligible_counts = np.zeros(roster_size, np.int64)
        unreadable: set[tuple[int, int]] = set()
        for client, inventory in self.inventories.items():
            eligible_counts[client] = count_eligible_samples(inventory)
            unreadable.update((client, rank) for rank in inventory.unreadable_ranks)
        slot_count = -self._tail_count % training.batch_size
        head = draw_head_slots(
            eligible_counts, slot_count, training.get_order_seed(), self._epoch, unreadable
        )
        head_counts = np.bincount(head, minlength=roster_size).tolist()
        allocations: list[Allocation | None] = [None] * roster_size
        input_limit, label_limit = self.compute_limits()
        for client, inventory in self.inventories.items():
            allocations[client] = build_allocation(
                self._run, client, self._epoch, inventory, head_counts[client], input_limit, label_limit
            )
        summaries = collect_split_summaries(self.inventories)
        return OpenEpoch(self._epoch, allocations, head.tobytes(), split_summaries=summaries)

    def compute_limits(self) -> tuple[float | None, float | None]:
        """Return the limits on the inputs and on the labels that follow from the answers so far."""
        return (
            self._compute_limit(entry.input_magnitude for entry in self.inventories.values()),
            self._compute_limit(entry.label_magnitude for entry in self.inventories.values()),
        )

    def _request_inventory(self, client: int) -> None:
        positions = self._tail_positions.get(client, [])
        allocation = self._run.epoch.get_allocation(client) if self._run.epoch else None
        context = build_split_context(self._run, client, self._run.step_count)
        request = InventoryRequest(self.request_id, self._epoch, allocation, positions, context)
        if answer := self._requests.request_inventory(client, request):
            self._accept_answer(client, answer)

    def _accept_answer(self, client: int, inventory: Inventory) -> None:
        self.missing_clients.remove(client)
        self.inventories[client] = inventory

    def _compute_limit(self, client_magnitudes: Iterable[float]) -> float | None:
        """Return the limit on a magnitude.

        Each client counts once, so that even the largest one cannot raise the limit.
        """
        magnitudes = list(filter(None, client_magnitudes))
        ratio = self._run.settings.cluster.max_input_ratio
        return ratio * statistics.median_low(magnitudes) if magnitudes else None


def build_allocation(
    run: RunState,
    client: int,
    epoch: int,
    inventory: Inventory,
    head_count: int,
    input_limit: float | None,
    label_limit: float | None,
) -> Allocation:
    if client in run.accepted_input_clients:
        input_limit = label_limit = None
    return Allocation(
        epoch,
        inventory.sample_count,
        inventory.digest,
        head_count,
        inventory.excluded,
        inventory.content_probes,
        input_limit,
        label_limit,
        is_reordered=inventory.is_reordered,
        probe_magnitude=inventory.probe_magnitude,
    )


def get_current_limits(run: RunState) -> tuple[float | None, float | None]:
    """Return the limits on the inputs and on the labels in the current epoch, or before the first."""
    if run.publication and not run.epoch:
        return run.publication.max_input_magnitude, run.publication.max_label_magnitude
    members = run.epoch.allocations if run.epoch else []
    return (
        next(filter(None, (member.max_input_magnitude for member in members if member)), None),
        next(filter(None, (member.max_label_magnitude for member in members if member)), None),
    )


def build_split_context(run: RunState, client: int, step: int) -> SplitContext:
    return SplitContext(
        step,
        run.split_summaries.get(client, b""),
        run.initial_weights_digest is not None,
        run.epoch.index if run.epoch else 0,
        run.get_passed_positions(client),
        run.has_export_sources,
    )


def collect_split_summaries(inventories: dict[int, Inventory]) -> dict[int, bytes]:
    return {c: entry.split_summary for c, entry in sorted(inventories.items()) if entry.split_summary}


def describe_layout_mismatch(inventory: Inventory, layout: Layout | None) -> str:
    text = f"its {inventory.sample_count} samples have {inventory.layout}, expected {layout}"
    if inventory.layout and layout and inventory.layout.classes != layout.classes:
        text += "; give every client a directory for each class, or the dataset a fixed list of classes"
    return text
