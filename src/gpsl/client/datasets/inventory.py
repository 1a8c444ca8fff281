"""Lists a client's samples for a new epoch, with those that its boundary step must not repeat."""

import functools
import itertools

import numpy as np

from gpsl.client.datasets.boundary_samples import BorrowedSamples, complete_tail_rows, map_tail_rows
from gpsl.client.datasets.content_probes import probe_content, probe_recurring_magnitude
from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.row_reader import RowReader
from gpsl.client.datasets.sample_list import (
    SampleList,
    read_sample_ids,
)
from gpsl.client.datasets.sample_loader import (
    MIN_ROWS_FOR_OUTAGE,
)
from gpsl.client.datasets.sample_search import compute_fingerprints, find_samples
from gpsl.client.former_runs import check_former_split
from gpsl.client.passes.chunks import preload_tail
from gpsl.errors import DataError
from gpsl.ledger.commands import Allocation
from gpsl.model.loading import convert_task_errors
from gpsl.protocol import client_messages as wire
from gpsl.sampling.boundary import list_head_candidates, list_tail_candidates
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import (
    find_head_ranks,
    iterate_head_candidates,
)


class InventoryTaker:
    def __init__(self, epochs: OpenEpochs, borrowed_samples: BorrowedSamples) -> None:
        self._epochs, self._source, self._borrowed_samples = epochs, epochs.source, borrowed_samples
        self._request_id: int | None = None
        self._confirmation_count = 0
        self._list_digest = b""
        self._found_rows: dict[int, int] | None = None
        """The rows of the last request's tail candidates. Their search may outlast its connection."""
        self._recurring_magnitudes: dict[tuple[bytes, bytes, float], float] = {}
        """The latest result of `probe_recurring_magnitude`, by list digest, probes and their magnitude."""

    def take_inventory(self, request: wire.InventoryRequest, next_window: int) -> wire.Inventory:
        """`next_window` is the first uncommitted one, which the boundary step normally gets."""
        epochs, training, previous_allocation = (
            self._epochs,
            self._source.engine.training,
            request.previous_allocation,
        )
        seed, client = training.get_order_seed(), self._source.client_index
        epochs.splits.apply_ledger_rules(request.split_context)
        if request.split_context.epoch:  # The opening of that epoch may not have committed yet.
            epochs.set_training_epoch(request.split_context.epoch - 1)
        previous, previous_tail, tail = None, list[int](), list[int]()
        if previous_allocation and previous_allocation.epoch != request.epoch and request.tail_positions:
            previous = epochs.open_allocation(previous_allocation)
            previous_tail = self._read_tail(previous, np.array(request.tail_positions), next_window)
        elif previous_allocation and request.tail_candidate_count:
            previous = epochs.open_allocation(previous_allocation)
            previous_tail = list_tail_candidates(
                previous_allocation.sample_count, seed, previous.epoch, client, request.tail_candidate_count
            )
            self._record_tail_fingerprints(previous, previous_tail)
        # A slow load can outlast its connection, and the request is then repeated.
        is_repeated = request.request_id == self._request_id and request.epoch in epochs.data_by_epoch
        if is_repeated and request.confirmation_count > self._confirmation_count:
            is_repeated = not epochs.data_by_epoch[request.epoch].may_be_outdated()
        data = epochs.data_by_epoch[request.epoch] if is_repeated else epochs.load_epoch(request.epoch)
        if previous_allocation and (previous_allocation.epoch < data.epoch or previous_allocation.head_count):
            check_former_split(self._source, previous_allocation)
        previous_count = previous_allocation.sample_count if previous_allocation else 0
        # The epoch after the last one only lends samples to the last step, so it may be empty.
        is_empty = not epochs.select_epoch(data).loader.row_count and request.epoch < training.epochs
        if is_empty and previous_count >= MIN_ROWS_FOR_OUTAGE:
            epochs.discard_epoch(request.epoch)
            raise DataError(f"its dataset is empty, but had {previous_count} samples")
        self._request_id, self._found_rows = request.request_id, self._found_rows if is_repeated else None
        self._confirmation_count = request.confirmation_count
        tail_candidates: list[int | None] = []
        if previous and request.tail_candidate_count:
            tail_candidates = self._map_tail_candidates(previous_tail, previous, data)
        elif previous:
            tail = self._find_tail_samples(previous_tail, previous, data)
        samples = data.current_list
        samples.save(epochs.lists_directory)
        probes, probe_magnitude, data.label_magnitude = probe_content(data.loader, samples)
        if not (is_repeated and data.content_probes.startswith(probes) and data.content_probes):
            allocation = Allocation(
                request.epoch, samples.sample_count, samples.digest, content_probes=probes
            )
            data.content_probes = epochs.orders.record_inventory(
                data.loaded_dataset, samples, allocation, previous_allocation
            )
        data_key = samples.digest, probes, probe_magnitude
        if data_key not in self._recurring_magnitudes:
            self._recurring_magnitudes = {data_key: probe_recurring_magnitude(data.loader, samples)}
        input_magnitude = max(probe_magnitude, self._recurring_magnitudes[data_key])
        unreadable = {
            index
            for index, is_final in epochs.unreadable_heads.get((request.epoch, samples.digest), {}).items()
            if is_final or data.loader.check_row(samples.get_rows(np.array(index)).item())
        }
        if previous_allocation and previous_allocation.epoch == request.epoch:
            previous_tail = epochs.build_order(previous_allocation)[: previous_allocation.head_count].tolist()
            if data.found_samples is None:
                data.found_samples = self._find_borrowed_samples(previous_allocation, previous_tail, data)
            tail, unreadable = data.found_samples, set()
        if not data.split_summary or samples.digest != self._list_digest:
            listing = data.split_listings.pop(samples.digest, None) or epochs.splits.list_split(data.dataset)
            data.split_summary = epochs.splits.record_inventory(
                listing, request.epoch, samples.digest, request.split_context
            )
            self._list_digest = samples.digest
        is_moved = set(tail) != {index for index in previous_tail if index < samples.sample_count}
        if tail_candidates:
            is_moved = any(
                new not in (old, None) for old, new in zip(previous_tail, tail_candidates, strict=True)
            )
        has_same_ids = previous_allocation is not None and previous_allocation.digest == samples.digest
        head_candidates = list_head_candidates(
            samples.sample_count, seed, request.epoch, client, request.head_candidate_count, tail_candidates
        )
        if head_candidates and request.epoch >= training.epochs and samples.ids is None:
            self._borrowed_samples.save_fingerprints(
                request.epoch, [index for index, _ in head_candidates], epochs.select_epoch(data).loader
            )
        return wire.Inventory(
            request.request_id,
            samples.sample_count,
            samples.digest,
            tuple(sorted(unreadable.union(tail))),
            data.loader.layout,
            find_head_ranks(samples.sample_count, seed, request.epoch, client, tail, unreadable),
            data.content_probes,
            input_magnitude,
            data.label_magnitude,
            is_moved and (samples.ids is None or has_same_ids),
            probe_magnitude,
            data.split_summary,
            tuple(tail_candidates),
            head_candidates,
        )

    def save_borrowed_samples(self, allocation: Allocation) -> None:
        """Store the fingerprints of the head of `allocation`, if that belongs to the run's last step."""
        if allocation.head_count and allocation.epoch >= self._source.engine.training.epochs:
            data = self._epochs.open_allocation(allocation)
            if data.committed_list.ids is None:
                head = data.order[: allocation.head_count].tolist()
                loader = self._epochs.select_epoch(data).loader
                self._borrowed_samples.save_fingerprints(allocation.epoch, head, loader)

    def _read_tail(self, data: EpochData, positions: Array, window: int) -> list[int]:
        """Read the boundary step's part of `data` before the next epoch loads. Return its indices."""
        assert data.allocation
        tail: list[int] = data.order[positions].tolist()
        self._record_tail_fingerprints(data, tail)
        preload_tail(self._epochs, data.allocation, positions, window)
        return tail

    def _record_tail_fingerprints(self, data: EpochData, tail: list[int]) -> None:
        if tuple(tail) not in data.tail_fingerprints and data.committed_list.ids is None:
            loader = self._epochs.select_epoch(data).loader
            data.tail_fingerprints[tuple(tail)] = compute_fingerprints(loader, tail)

    def _find_borrowed_samples(self, allocation: Allocation, head: list[int], data: EpochData) -> list[int]:
        """Return the indices in `data` of the head of `allocation`, whose dataset may be gone."""
        samples, directory = data.current_list, self._epochs.lists_directory
        if not head:
            return []
        if samples.ids is None:
            former = SampleList.from_dataset(allocation.sample_count, None)
            has_same_inputs = functools.partial(
                self._epochs.orders.has_same_inputs, data.loaded_dataset, former, allocation
            )
            return self._borrowed_samples.find_rows(allocation, head, data.loader, has_same_inputs)
        former = samples
        if read_sample_ids(directory, allocation.digest) is None:
            former = samples.remove_added_samples(allocation.digest, allocation.sample_count)
        previous = former.resolve_digest(allocation.digest, allocation.sample_count, directory)
        if previous is former and former.digest != allocation.digest:  # Another salt verifies little.
            self._epochs.resolve_list(data, former, allocation)
        return self._rename_samples(previous, allocation, data).translate_indices(head, samples)

    def _rename_samples(
        self, samples: SampleList, allocation: Allocation | None, data: EpochData
    ) -> SampleList:
        """Return the `samples` of `allocation` with the ids that they have in `data`, which is selected."""
        assert allocation
        ids = self._epochs.orders.rename_ids(
            data.loaded_dataset, samples.ids, allocation, must_be_certain=False
        )
        return SampleList(ids, len(ids), {}) if ids else samples

    def _find_tail_samples(self, tail: list[int], previous: EpochData, data: EpochData) -> list[int]:
        """Return the indices in `data` of the samples `tail` of `previous`. `data` stays selected."""
        if data.current_list.ids is not None or previous.committed_list.ids is not None:
            former = self._rename_samples(previous.committed_list, previous.allocation, data)
            return former.translate_indices(tail, data.current_list)
        if data.found_samples is None:
            found_rows = self._search_tail_rows(tail, previous, data)
            data.found_samples = complete_tail_rows(tail, found_rows, data.loader.row_count)
        return data.found_samples

    def _map_tail_candidates(self, tail: list[int], previous: EpochData, data: EpochData) -> list[int | None]:
        """Return the index in `data` of each sample `tail` of `previous`, or None if `data` lacks it."""
        former = self._rename_samples(previous.committed_list, previous.allocation, data)
        former_ids, samples = former.ids, data.current_list
        if former_ids is not None and samples.ids is not None:
            indices = {samples.ids[i]: i for i in former.translate_indices(tail, samples)}
            return [indices.get(former_ids[index]) for index in tail]
        has_no_ids = former_ids is None and samples.ids is None
        if self._found_rows is None:
            self._found_rows = self._search_tail_rows(tail, previous, data) if has_no_ids else {}
        return map_tail_rows(tail, self._found_rows, samples.sample_count)

    def _search_tail_rows(self, tail: list[int], previous: EpochData, data: EpochData) -> dict[int, int]:
        """Map those rows `tail` of `previous` that are head candidates of `data` to their rows in it."""
        source, training = self._source, self._source.engine.training
        order = iterate_head_candidates(
            data.current_list.sample_count, training.get_order_seed(), data.epoch, source.client_index
        )
        # The tail and the head have `batch_size` samples together. As many more may be unreadable.
        candidates = list(itertools.islice(order, 2 * training.batch_size))
        found_rows = find_samples(previous.tail_fingerprints[tuple(tail)], data.loader, candidates)
        if not found_rows and source.has_random_order(data.epoch):  # A transform may depend on the epoch.
            with convert_task_errors("load_dataset"):
                reader = RowReader(source.load_in_previous_order(data.epoch), source.engine)
            fingerprints = compute_fingerprints(reader, tail)
            loader = self._epochs.select_epoch(data).loader  # It may shuffle the data in place again.
            found_rows = find_samples(previous.tail_fingerprints[tuple(tail)], loader, candidates)
            found_rows = found_rows or find_samples(fingerprints, loader, candidates)
        return found_rows
