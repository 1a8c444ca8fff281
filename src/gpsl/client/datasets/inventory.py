"""Lists a client's samples for a new epoch, with those that its boundary step must not repeat."""

import functools

import numpy as np

from gpsl.client.datasets.fingerprints import compute_fingerprints
from gpsl.client.datasets.manifest import (
    MISSING,
    Manifest,
    SampleList,
    has_other_inputs,
    is_replaced,
    match_samples,
    translate_tail,
)
from gpsl.client.datasets.open_epochs import EpochData, OpenEpochs
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.client.datasets.sample_loader import MIN_ROWS_FOR_OUTAGE
from gpsl.client.passes.chunks import preload_tail
from gpsl.errors import SAMPLE_LIST_CHANGED, DataError
from gpsl.ledger.commands import Allocation
from gpsl.model.loading import convert_task_errors
from gpsl.protocol import client_messages as wire
from gpsl.sampling.boundary import list_head_candidates, list_tail_candidates
from gpsl.sampling.permutation import find_head_ranks


class InventoryTaker:
    def __init__(self, epochs: OpenEpochs) -> None:
        self._epochs, self._source = epochs, epochs.source
        self._request_id: int | None = None
        self._confirmation_count = 0

    def take_inventory(self, request: wire.InventoryRequest, next_window: int) -> wire.Inventory:
        """`next_window` is the first uncommitted one, which the boundary step normally gets."""
        epochs, previous = self._epochs, request.previous_allocation
        seed, client = self._source.engine.training.get_order_seed(), self._source.client_index
        if request.split_context.epoch:  # The opening of that epoch may not have committed yet.
            epochs.set_training_epoch(request.split_context.epoch - 1)
        former, former_tail = self._read_tail(request, next_window)
        data = self._load_epoch(request)
        manifest = data.current_list.manifest
        allocation = epochs.manifests.build_allocation(request.epoch, manifest, epochs.hash_first_input(data))
        epochs.manifests.save_manifest(allocation, manifest)
        is_repeated = data.inventory is not None and data.inventory[0] == allocation
        data.inventory, scale = (allocation, manifest), epochs.measure_scale(data, allocation)
        translated_tail = self._translate_tail(former, former_tail, data)
        unreadable = {
            index
            for index, is_final in epochs.unreadable_heads.get((request.epoch, allocation.digest), {}).items()
            if is_final or data.loader.check_row(data.current_list.get_rows(np.array(index)).item())
        }
        tail_candidates = translated_tail if request.tail_candidate_count else []
        if previous and previous.epoch == request.epoch:
            former_tail = epochs.build_order(previous)[: previous.head_count].tolist()
            translated_tail, unreadable = self._find_borrowed_samples(previous, former_tail, data), set()
        tail = [] if tail_candidates else [index for index in translated_tail if index is not None]
        if not (is_repeated and data.split_summary):
            data.split_summary = epochs.splits.record_inventory(
                epochs.list_split(data), request.epoch, allocation.digest, request.split_context
            )
        is_moved = any(new not in (old, None) for old, new in zip(former_tail, translated_tail, strict=True))
        has_same_ids = previous is not None and previous.digest == allocation.digest
        return wire.Inventory(
            request.request_id,
            manifest.sample_count,
            allocation.digest,
            tuple(sorted(unreadable.union(tail))),
            data.loader.layout,
            find_head_ranks(manifest.sample_count, seed, request.epoch, client, tail, unreadable),
            allocation.content_probes,
            scale.input_magnitude,
            scale.label_magnitude,
            is_moved and (manifest.ids is None or has_same_ids),
            scale.probe_magnitude,
            data.split_summary,
            tuple(tail_candidates),
            list_head_candidates(
                manifest.sample_count,
                seed,
                request.epoch,
                client,
                request.head_candidate_count,
                tail_candidates,
            ),
        )

    def _read_tail(self, request: wire.InventoryRequest, window: int) -> tuple[SampleList, list[int]]:
        """Return the previous epoch's samples, and the indices that the boundary step may take from them.

        A known tail is loaded now, because the next epoch's dataset replaces that of the previous one.
        """
        allocation = request.previous_allocation
        if allocation and allocation.epoch != request.epoch and request.tail_positions:
            data, positions = self._epochs.open_allocation(allocation), np.array(request.tail_positions)
            preload_tail(self._epochs, allocation, positions, window)
            return data.committed_list, data.order[positions].tolist()
        if allocation and request.tail_candidate_count:
            seed, client = self._source.engine.training.get_order_seed(), self._source.client_index
            return self._epochs.open_allocation(allocation).committed_list, list_tail_candidates(
                allocation.sample_count, seed, allocation.epoch, client, request.tail_candidate_count
            )
        return SampleList(Manifest(0)), []

    def _translate_tail(self, former: SampleList, tail: list[int], data: EpochData) -> list[int | None]:
        """Return the index in `data` of each sample of `tail`, if any. `data` stays selected.

        If the inputs and a random order both depend on the epoch, no content id recurs. The new epoch's load
        from the previous one's random state then has the new inputs in the former order.
        """
        source, manifest = self._source, data.current_list.manifest
        indices = translate_tail(former.manifest, manifest, tail)
        if not (tail and source.has_random_order(data.epoch) and has_other_inputs(former.manifest, manifest)):
            return indices
        with convert_task_errors("load_dataset"):
            reader = source.open_training_reader(source.call_load_dataset(data.epoch, data.epoch - 1)[0])
        fingerprints = compute_fingerprints(reader, former.get_rows(np.array(tail)))
        self._epochs.select_epoch(data)
        matches = match_samples(Manifest(len(tail), None, *fingerprints.T), manifest).tolist()
        return indices if MISSING in matches else matches

    def _load_epoch(self, request: wire.InventoryRequest) -> EpochData:
        """Return the selected data of `request`. A slow load can outlast its connection, and is then kept."""
        epochs, previous = self._epochs, request.previous_allocation
        data = epochs.data_by_epoch.get(request.epoch) if request.request_id == self._request_id else None
        if not data or (request.confirmation_count > self._confirmation_count and data.may_be_outdated()):
            data = epochs.load_epoch(request.epoch)
        # The epoch after the last one only lends samples to the last step, so it may be empty.
        is_lender = request.epoch >= self._source.engine.training.epochs
        is_empty = not epochs.select_epoch(data).loader.row_count and not is_lender
        if is_empty and previous and previous.sample_count >= MIN_ROWS_FOR_OUTAGE:
            epochs.discard_epoch(request.epoch)
            raise DataError(f"its dataset is empty, but had {previous.sample_count} samples")
        self._request_id, self._confirmation_count = request.request_id, request.confirmation_count
        return data

    def _find_borrowed_samples(
        self, allocation: Allocation, head: list[int], data: EpochData
    ) -> list[int | None]:
        """Return the index in `data` of each sample that the last step of a continued run has borrowed."""
        if not head:
            return []
        store, current = self._epochs.manifests, data.current_list
        get_salt = functools.cache(lambda: self._epochs.hash_first_input(data))
        former = store.find_manifest(allocation, current.manifest, get_salt)
        former = former or store.guess_manifest(allocation, current, get_salt)
        if former is None and current.manifest.ids is not None:
            raise SampleListChangedError(SAMPLE_LIST_CHANGED)
        matches = match_samples(former or Manifest(0), current.manifest)
        if former is None or is_replaced(former, current.manifest, matches != MISSING):
            raise DataError(
                "its samples have no ids and have changed, so it cannot identify those that the run's last "
                "step borrowed; restore the order, and append new samples at the end"
            )
        return [None if index == MISSING else index for index in matches[head].tolist()]
