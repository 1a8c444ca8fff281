"""Answers one run's requests from one client's data, and records the samples that it loads."""

import contextlib
import dataclasses
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from gpsl.client.boundary_samples import BorrowedSamples, find_tail_rows
from gpsl.client.byte_parts import join_parts, take_bytes
from gpsl.client.content_probes import is_other_content, probe_content, probe_recurring_magnitude
from gpsl.client.dataset_source import DatasetSource
from gpsl.client.engine import ClientEngine
from gpsl.client.epoch_order import preserve_orders, record_initial_order
from gpsl.client.inputs import measure_magnitude
from gpsl.client.pass_cache import ChunkKey
from gpsl.client.protocol import WindowJob
from gpsl.client.read_ahead import ReadAhead
from gpsl.client.records import (
    CHAIN_FILE_NAME,
    MAX_RECORDED_LABEL_BYTES,
    RecordWriter,
    SampleRecord,
    restore_run_directory,
    write_previous_run_id,
    write_withdrawal,
)
from gpsl.client.row_mapping import collect_dataset_ids
from gpsl.client.row_reader import RowReader
from gpsl.client.sample_errors import find_unreadable_ranges, measure_burst
from gpsl.client.sample_list import (
    MISSING_ROW,
    SAMPLE_LISTS_DIRECTORY_NAME,
    SampleList,
    SampleListChangedError,
    read_sample_ids,
)
from gpsl.client.sample_loader import (
    MIN_ROWS_FOR_OUTAGE,
    SampleLoader,
    describe_sample_error,
    raise_if_host_error,
)
from gpsl.client.sample_search import compute_fingerprints, find_samples
from gpsl.client.sealed_labels import SealedLabels
from gpsl.client.validation_pass import ValidationPass
from gpsl.client.validation_split import CheckedDatasets
from gpsl.errors import DataError, DatasetLoadError, TaskError
from gpsl.ledger.chain import ChainFile
from gpsl.ledger.commands import Allocation, Withdrawal
from gpsl.ledger.layout import RowType
from gpsl.model.loading import convert_task_errors, describe_exception
from gpsl.model.task import ClientContext
from gpsl.model.tensors import encode_tensor
from gpsl.protocol import client_messages as wire
from gpsl.sampling.draws import Array
from gpsl.sampling.permutation import (
    INDEX_DTYPE,
    build_sample_order,
    find_head_ranks,
    iterate_head_candidates,
)

logger = logging.getLogger(__name__)

MIN_RELOAD_INTERVAL_S = 10.0
RELOAD_INTERVAL_FACTOR = 10
"""While missing rows are dropped, the interval between loads is at least this multiple of their duration."""

_ForwardOutcome = wire.ForwardReply | wire.UnreadableSamples | wire.InputOutlier
_BatchKey = tuple[ChunkKey, SampleLoader, bytes]


@dataclasses.dataclass
class _EpochData:
    loader: SampleLoader
    current_list: SampleList
    """The list of the dataset as it was loaded."""
    is_former_split: bool = False
    """Whether the dataset is the result of `_load_former_split`."""
    content_probes: bytes = b""
    """Those of `current_list`, once an inventory has reported them."""
    label_magnitude: float = 0.0
    has_repeated_label_probes: bool = False
    found_samples: list[int] | None = None
    """The indices of the boundary step's samples. Their search may outlast the inventory's connection."""
    allocation: Allocation | None = None
    reload_at: float = 0.0
    """From this monotonic time on, any burst of missing rows discards the dataset."""
    failed_requests: set[tuple[int, int, int]] = dataclasses.field(default_factory=set)
    """Those with a burst of missing rows. The leader repeats one while it waits for the rows."""
    committed_list: SampleList = dataclasses.field(init=False)
    order: Array = dataclasses.field(init=False)

    def is_unreadable(self, index: int) -> bool:
        return self.loader.check_row(self.committed_list.get_rows(np.array(index)).item()) is not None


class _Chunk(NamedTuple):
    data: _EpochData
    key: ChunkKey
    first_row: int
    indices: Array

    @property
    def dataset_rows(self) -> Array:
        return self.data.committed_list.get_rows(self.indices)

    @property
    def batch_key(self) -> _BatchKey:
        return self.key, self.data.loader, self.dataset_rows.tobytes()

    def find_unreadable_rows(self) -> dict[int, str]:
        return self.data.loader.find_unreadable_rows(
            self.dataset_rows, lambda row: self.data.committed_list.describe_sample(self.indices[row])
        )

    def find_failed_augmentation(self) -> dict[int, str]:
        if (failure := self.data.loader.find_failed_augmentation(self.dataset_rows, *self.key)) is None:
            return {}
        row, error = failure
        name = self.data.committed_list.describe_sample(self.indices[row])
        logger.warning("%s is unreadable in window %d: %s", name, self.key[0], describe_exception(error))
        return {row: describe_sample_error(error)}


class _UnreadableChunkError(Exception):
    pass


class _InputOutlierError(Exception):
    def build_report(self, spec: wire.WindowSpec) -> wire.InputOutlier:
        """The exact value is one sample's, so only the client's own log has it."""
        quantity, magnitude, limit = self.args
        logger.warning(
            "window %d: the %s reach %g, above the limit of %g", spec.window, quantity, magnitude, limit
        )
        power_of_ten = float(f"1e{math.ceil(math.log10(magnitude))}")
        return wire.InputOutlier(spec.attempt, spec.window, power_of_ten, limit, quantity)


class ClientWorker:
    """Implements `gpsl.client.protocol.Worker`."""

    def __init__(
        self,
        engine: ClientEngine,
        announcement: wire.Announcement,
        context: ClientContext,
        state_directory: Path,
        records_directory: Path,
        salt: bytes,
        syncs_records: bool = True,
        on_load: Callable[[float], None] | None = None,
    ) -> None:
        self._run_directory = run_directory = records_directory / announcement.run_id.hex()
        run_directory.mkdir(parents=True, exist_ok=True)
        self._previous_run_id = announcement.previous_run_id
        write_previous_run_id(run_directory, self._previous_run_id)  # Opening the chain syncs the directory.
        self.fingerprint = engine.fingerprint
        self.chain = ChainFile(run_directory / CHAIN_FILE_NAME, is_writable=True, is_synced=syncs_records)
        self.chain.truncate_invalid_suffix(announcement.run_id)
        self._sealed_labels = SealedLabels(run_directory)
        self._engine = engine
        self._client_index = announcement.client_index
        self._source = DatasetSource(engine, context, announcement.client_index, on_load=on_load)
        self._datasets = CheckedDatasets(self._source, state_directory, run_directory, syncs_records)
        self._validation = ValidationPass(self._source, self._datasets, self._preserve_orders)
        self._borrowed_samples = BorrowedSamples(state_directory, announcement.run_id, syncs_records)
        self._salt = salt
        self._syncs_records = syncs_records
        self._lists_directory = state_directory / SAMPLE_LISTS_DIRECTORY_NAME
        self._records = RecordWriter(
            run_directory, context.client_id, engine.training.batch_size, syncs_records
        )
        self._epochs: dict[int, _EpochData] = {}
        self._inventory_id: int | None = None
        self._recurring_magnitudes: dict[tuple[bytes, bytes, float], float] = {}
        """The latest result of `probe_recurring_magnitude`, by list digest, probes and their magnitude."""
        self._unreadable_heads: dict[tuple[int, bytes], dict[int, bool]] = {}
        """For each index, whether only its augmentation failed, so that checking it again shows nothing."""
        self._boundary_batches: dict[_BatchKey, tuple[Any, torch.Tensor]] = {}
        self._read_ahead = ReadAhead(
            lambda request: _prefetch_chunks(self._split_request(request, request.first_row))
        )

    def adopt_datasets(self, previous: "ClientWorker") -> None:
        """Keep the epochs' datasets through a continuation, since the data may have changed meanwhile."""
        if previous._run_directory == self._run_directory:
            self._epochs = previous._epochs
            for data in self._epochs.values():
                data.loader.engine = self._engine

    def take_inventory(self, request: wire.InventoryRequest) -> wire.Inventory:
        # A slow load can outlast its connection, and the request is then repeated.
        is_repeated = request.request_id == self._inventory_id and request.epoch in self._epochs
        previous_count = request.previous_allocation.sample_count if request.previous_allocation else 0
        data = (
            self._epochs[request.epoch]
            if is_repeated and not self._epochs[request.epoch].is_former_split
            else self._load_epoch(request.epoch, request.previous_allocation, self._list_tail_rows(request))
        )
        samples, previous_allocation = data.current_list, request.previous_allocation
        # The epoch after the last one only lends samples to the last step, so it may be empty.
        is_empty = not samples.sample_count and request.epoch < self._engine.training.epochs
        if is_empty and previous_count >= MIN_ROWS_FOR_OUTAGE:
            del self._epochs[request.epoch]  # The next request loads the dataset again.
            raise DataError(f"its dataset is empty, but had {previous_count} samples")
        self._inventory_id = request.request_id
        samples.save(self._lists_directory)
        self._restore_dataset_state(data.loader, request.epoch)
        data.content_probes, probe_magnitude, data.label_magnitude = probe_content(data.loader, samples)
        data_key = samples.digest, data.content_probes, probe_magnitude
        if self._may_have_former_split(request.epoch):
            data.content_probes += wire.FIRST_SPLIT_SUFFIX
        if data_key not in self._recurring_magnitudes:
            self._recurring_magnitudes = {data_key: probe_recurring_magnitude(data.loader, samples)}
        input_magnitude = max(probe_magnitude, self._recurring_magnitudes[data_key])
        unreadable = {
            index
            for index, is_final in self._unreadable_heads.get((request.epoch, samples.digest), {}).items()
            if is_final or data.loader.check_row(samples.get_rows(np.array(index)).item())
        }
        previous_tail, tail = list[int](), list[int]()
        if previous_allocation and previous_allocation.epoch == request.epoch:
            previous_tail = self._build_head(previous_allocation)
            if data.found_samples is None:
                data.found_samples = self._find_borrowed_samples(previous_allocation, previous_tail, data)
            tail, unreadable = data.found_samples, set()
        elif previous_allocation and request.tail_positions:
            previous = self._open_allocation(previous_allocation)
            previous_tail = previous.order[request.tail_positions].tolist()
            if data.found_samples is None:
                data.found_samples = self._find_tail_samples(request.epoch, previous_tail, previous, data)
            tail = data.found_samples
        seed = self._engine.training.get_order_seed()
        return wire.Inventory(
            request.request_id,
            samples.sample_count,
            samples.digest,
            tuple(sorted(unreadable.union(tail))),
            data.loader.layout,
            find_head_ranks(samples.sample_count, seed, request.epoch, self._client_index, tail, unreadable),
            data.content_probes,
            input_magnitude,
            data.label_magnitude,
            samples.ids is None and set(tail) != {i for i in previous_tail if i < samples.sample_count},
            probe_magnitude,
        )

    def check_allocation(self, allocation: Allocation) -> None:
        """Load the dataset again only if the loaded one fails, since the data may have grown meanwhile."""
        if (data := self._epochs.get(allocation.epoch)) and not data.loader.has_outage():
            data.content_probes = b""
            with contextlib.suppress(DataError, SampleListChangedError):
                self._resolve_list(data, allocation)
                self._open_allocation(allocation)
                return
        self._load_epoch(allocation.epoch, allocation=allocation)
        self._open_allocation(allocation)

    def record_withdrawal(self, withdrawal: Withdrawal) -> None:
        self._restore_records()
        write_withdrawal(self._run_directory, withdrawal)

    def _restore_records(self) -> None:
        if not (self._run_directory / CHAIN_FILE_NAME).exists():
            self.chain = restore_run_directory(self._run_directory, self.chain, self._syncs_records)
            write_previous_run_id(self._run_directory, self._previous_run_id)

    def run_forward(self, job: WindowJob) -> Generator[None, None, _ForwardOutcome]:
        """Decoding may start at once. The rest runs when the generator does."""
        self._discard_failed_datasets(job)
        data = self._epochs.get(job.request.allocation.epoch) if job.request.allocation else None
        if data and data.allocation == job.request.allocation and data.loader.can_prefetch:
            self._read_ahead.add_request(job.request)
        return self._compute_activations(job)

    def _compute_activations(self, job: WindowJob) -> Generator[None, None, _ForwardOutcome]:
        request, chunks = job.request, self._split_request(job.request, job.request.first_row)
        self._engine.discard_windows(job.link_count - 1)
        if request.revision:
            self._engine.discard_chunks([chunk.key for chunk in chunks])
        yield from self._preload_boundary_batches(job, chunks)
        backward_attempt = request.spec.attempt if request.spec.trains_client else None
        activation_parts: list[memoryview] = []
        label_parts = []
        try:
            with self._read_ahead.begin_request(request, _prefetch_chunks(chunks)):
                for chunk in chunks:
                    if activation_parts:
                        yield
                    inputs, labels = self._load_chunk(chunk)
                    with convert_task_errors("the client model's forward pass"):
                        activations = self._engine.run_forward(
                            request.weights, inputs, chunk.key, backward_attempt
                        )
                    if shape_error := chunk.data.loader.check_output_shape():
                        raise _UnreadableChunkError from shape_error
                    activation_parts.append(activations)
                    label_parts.append(encode_tensor(labels))
                    if request.spec.trains_client:
                        self._engine.cache.put_inputs(request.spec.attempt, chunk.key, inputs)
        except _InputOutlierError as error:
            return error.build_report(request.spec)
        except _UnreadableChunkError as error:
            return self._report_unreadable(job, chunks[len(activation_parts) :], error)
        samples = ((chunk.data.allocation.epoch, chunk.indices) for chunk in chunks if chunk.data.allocation)
        label_bytes = self._sealed_labels.restore_labels(request, join_parts(label_parts), samples)
        if request.head_allocation:
            self._save_borrowed_samples(request.head_allocation)
        self._record_samples(job, chunks, label_bytes, request.first_row)
        layouts = {chunk.data.loader.layout for chunk in chunks}
        if len(layouts) > 1:
            raise DataError(f"the samples of its two epochs differ: {' or '.join(sorted(map(str, layouts)))}")
        layout = layouts.pop() if layouts else None
        return wire.ForwardReply(
            job.request_key,
            join_parts(activation_parts),
            label_bytes,
            layout=layout,
            checksums=self._get_checksums(request, chunks),
        )

    def _preload_boundary_batches(self, job: WindowJob, chunks: list[_Chunk]) -> Iterator[None]:
        """Load a reused dataset's boundary step with one `load_dataset` call, and keep it until it commits.

        Two slow calls within one request could exceed `departure_timeout_s`.
        """
        batches = self._boundary_batches
        for key in [key for key in batches if key[0][0] < job.link_count - 1]:
            del batches[key]
        for chunk in reversed(chunks) if job.request.head_allocation else ():  # The head's epoch is selected.
            if chunk.data.loader.is_shared and chunk.batch_key not in batches:
                with (
                    contextlib.suppress(_UnreadableChunkError, _InputOutlierError),
                    _prefetch_chunks([chunk]),
                ):
                    batches[chunk.batch_key] = self._load_chunk(chunk)
                yield

    def run_backward(
        self, job: WindowJob, gradient_parts: deque[memoryview]
    ) -> Generator[None, None, wire.BackwardReply | wire.UnreadableSamples | wire.InputOutlier]:
        self._discard_failed_datasets(job)
        request, chunks = job.request, self._split_request(job.request)
        total: torch.Tensor | None = None
        label_parts = []
        cache, attempt = self._engine.cache, request.spec.attempt
        try:
            with _prefetch_chunks(
                chunk for chunk in chunks if not (job.is_recorded and cache.has_inputs(attempt, chunk.key))
            ):
                for chunk in chunks:
                    if total is not None:
                        yield
                    inputs = cache.pop_inputs(attempt, chunk.key)
                    if inputs is None or not job.is_recorded:
                        inputs, labels = self._load_chunk(chunk)
                        label_parts.append(encode_tensor(labels))
                    gradient = self._run_chunk_backward(request, chunk, inputs, gradient_parts)
                    total = gradient if total is None else total.add_(gradient)
        except _InputOutlierError as error:
            return error.build_report(request.spec)
        except _UnreadableChunkError as error:
            return self._report_unreadable(job, chunks, error)
        if not job.is_recorded:
            self._record_samples(job, chunks, join_parts(label_parts))
        assert total is not None
        return wire.BackwardReply(job.request_key, encode_tensor(total), self._get_checksums(request, chunks))

    def check_validation_dataset(self) -> None:
        self._validation.check_dataset()

    def run_validation(self, request: wire.ValidationRequest) -> Generator[None, None, wire.ValidationReply]:
        return self._validation.run_validation(request)

    def _preserve_orders(
        self, first_epoch: int = 0, tail_rows: Sequence[int] = ()
    ) -> contextlib.AbstractContextManager[None]:
        """`tail_rows` are the dataset rows of `first_epoch` that its boundary step needs."""
        loaders = {data.loader: epoch for epoch, data in self._epochs.items() if epoch >= first_epoch}
        return preserve_orders(
            {loader: tail_rows if epoch == first_epoch else () for loader, epoch in loaders.items()}
        )

    def _list_tail_rows(self, request: wire.InventoryRequest) -> list[int]:
        allocation = request.previous_allocation
        data = self._epochs.get(request.epoch - 1)
        if not (allocation and data and data.allocation == allocation):
            return []
        return list(map(int, data.committed_list.get_rows(data.order[request.tail_positions])))

    def _load_epoch(
        self,
        epoch: int,
        previous_allocation: Allocation | None = None,
        tail_rows: Sequence[int] = (),
        allocation: Allocation | None = None,
    ) -> _EpochData:
        """`allocation` is that of `epoch`, if it is already committed."""
        started_at = time.monotonic()
        try:
            with self._preserve_orders(epoch - 1, tail_rows), convert_task_errors("load_dataset"):
                dataset = self._datasets.load_training_dataset(epoch, previous_allocation, allocation)
                loader = SampleLoader(dataset, self._engine)
            samples = self._list_samples(loader)
        except TaskError as error:
            if type(error) is not TaskError:
                raise
            raise DatasetLoadError(*error.args) from error.__cause__
        loader.on_load = self._source.on_load
        record_initial_order(loader, samples, self._source)
        self._epochs = {index: data for index, data in self._epochs.items() if abs(index - epoch) == 1}
        for other in (data.loader for data in self._epochs.values()):
            if other.is_shared or collect_dataset_ids(dataset) & collect_dataset_ids(other.dataset):
                loader.is_shared = other.is_shared = True
                loader.is_shuffled_in_place |= other.is_shuffled_in_place
        now = time.monotonic()
        reload_at = now + max(MIN_RELOAD_INTERVAL_S, RELOAD_INTERVAL_FACTOR * (now - started_at))
        self._epochs[epoch] = _EpochData(loader, samples, reload_at=reload_at)
        return self._epochs[epoch]

    def _discard_failed_datasets(self, job: WindowJob) -> None:
        """A repeated request lists the samples again, because its missing rows may have been restored."""
        key = _identify_request(job)
        for epoch in [epoch for epoch, data in self._epochs.items() if key in data.failed_requests]:
            del self._epochs[epoch]

    def _restore_dataset_state(self, loader: SampleLoader, epoch: int) -> None:
        """Undo a later `load_dataset` call's changes to a reused dataset, such as those of `set_epoch`.

        A Task that shuffles in place is exempt, because its next order depends on the number of calls.
        """
        if loader.is_shared and not loader.is_shuffled_in_place and not self._source.is_last_loaded(epoch):
            with self._preserve_orders(), convert_task_errors("load_dataset"):
                self._source.repeat_load(epoch)

    def _select_epoch(self, data: _EpochData) -> _EpochData:
        """Return `data`, whose samples may be read until another epoch is selected."""
        assert data.allocation
        self._restore_dataset_state(data.loader, data.allocation.epoch)
        data.loader.check_order()
        return data

    def _iterate_selected_chunks(self, chunks: list[_Chunk]) -> Iterator[_Chunk]:
        for chunk in chunks:
            self._select_epoch(chunk.data)
            yield chunk

    def _open_allocation(self, allocation: Allocation) -> _EpochData:
        data = self._epochs.get(allocation.epoch)
        if data is None or (data.is_former_split and data.allocation != allocation):
            data = self._load_epoch(allocation.epoch, allocation=allocation)
        data.loader.check_order()
        if data.allocation != allocation:
            data = self._epochs[allocation.epoch] = self._load_former_split(data, allocation) or data
            try:
                data.committed_list = self._resolve_list(data, allocation)
            except (DataError, SampleListChangedError):
                del self._epochs[allocation.epoch]  # The next request loads the dataset again.
                raise
            self._datasets.record_commit(allocation.epoch)
            data.order, data.allocation = self._build_order(allocation), allocation
        return data

    def _may_have_former_split(self, epoch: int) -> bool:
        return epoch > 0 and self._source.is_split_random and not self._engine.has_independent_seeds

    def _load_former_split(self, data: _EpochData, allocation: Allocation) -> _EpochData | None:
        """Return the data of `allocation`, if 0.3.0 committed it for another random split than `data`.

        Both splits can have equal digests and probes, so those only overrule the seed that 0.3.0 would use.
        """

        def is_committed(candidate: _EpochData) -> bool:
            return candidate.current_list.digest == allocation.digest and not is_other_content(
                allocation.content_probes, probe_content(candidate.loader, candidate.current_list).values
            )

        if (
            not self._may_have_former_split(allocation.epoch)
            or allocation.content_probes.endswith(wire.FIRST_SPLIT_SUFFIX)
            or (not self._source.has_redrawn_split and is_committed(data))
        ):
            return None
        with self._preserve_orders(), convert_task_errors("load_dataset"):
            loader = SampleLoader(self._source.load_with_epoch_seed(allocation.epoch), self._engine)
        former = _EpochData(loader, self._list_samples(loader), is_former_split=True)
        if is_committed(former) or (self._source.has_redrawn_split and not is_committed(data)):
            logger.warning(
                "0.3.0 drew another split for epoch index %d, so this run validates on trained samples; "
                "validate its export on other data",
                allocation.epoch,
            )
            return former
        return None

    def _list_samples(self, loader: SampleLoader) -> SampleList:
        with convert_task_errors("get_sample_ids"):
            sample_ids = self._source.get_sample_ids(loader.dataset)
            return SampleList.from_dataset(loader.row_count, sample_ids, self._salt)

    def _build_order(self, allocation: Allocation) -> Array:
        return build_sample_order(
            allocation.sample_count,
            self._engine.training.get_order_seed(),
            allocation.epoch,
            self._client_index,
            allocation.head_count,
            allocation.excluded,
            allocation.head_indices,
        )

    def _build_head(self, allocation: Allocation) -> list[int]:
        return list(map(int, self._build_order(allocation)[: allocation.head_count]))

    def _save_borrowed_samples(self, allocation: Allocation) -> None:
        if allocation.head_count and allocation.epoch >= self._engine.training.epochs:
            data = self._open_allocation(allocation)
            if data.committed_list.ids is None:
                head = data.order[: allocation.head_count].tolist()
                self._borrowed_samples.save_fingerprints(allocation.epoch, head, data.loader)

    def _find_borrowed_samples(self, allocation: Allocation, head: list[int], data: _EpochData) -> list[int]:
        """Return the indices in `data` of the head of `allocation`, whose dataset may be gone."""
        samples = data.current_list
        if not head:
            return []
        if samples.ids is None:
            if former_data := self._load_former_split(data, allocation):
                fingerprints = compute_fingerprints(former_data.loader, head)
                return list(find_samples(fingerprints, data.loader, range(samples.sample_count)).values())
            return self._borrowed_samples.find_rows(allocation, head, data.loader)
        former = samples
        if read_sample_ids(self._lists_directory, allocation.digest) is None:
            former = samples.remove_added_samples(allocation.digest, allocation.sample_count)
        previous = former.resolve_digest(allocation.digest, allocation.sample_count, self._lists_directory)
        if previous is former and former.digest != allocation.digest:  # Another salt verifies little.
            self._resolve_list(_EpochData(data.loader, former), allocation)
        return previous.translate_indices(head, samples)

    def _find_tail_samples(
        self, epoch: int, tail: list[int], previous: _EpochData, data: _EpochData
    ) -> list[int]:
        samples, training = data.current_list, self._engine.training
        if samples.ids is not None or previous.committed_list.ids is not None:
            return previous.committed_list.translate_indices(tail, samples)

        def load_in_previous_order() -> RowReader | None:
            with self._preserve_orders(epoch - 1, tail), convert_task_errors("load_dataset"):
                dataset = self._source.load_in_previous_order(epoch)
                return None if dataset is None else RowReader(dataset, self._engine)

        candidates = iterate_head_candidates(
            samples.sample_count, training.get_order_seed(), epoch, self._client_index
        )
        # The tail and the head have `batch_size` samples together. As many more may be unreadable.
        candidates = itertools.islice(candidates, 2 * training.batch_size)
        return find_tail_rows(tail, previous.loader, data.loader, candidates, load_in_previous_order)

    def _resolve_list(self, data: _EpochData, allocation: Allocation) -> SampleList:
        samples = data.current_list.resolve_digest(
            allocation.digest, allocation.sample_count, self._lists_directory
        )
        rows = samples.get_rows(np.arange(allocation.sample_count))
        if len(rows) >= MIN_ROWS_FOR_OUTAGE and (rows == MISSING_ROW).all():
            raise DataError(f"its dataset has none of the {len(rows)} samples of epoch {allocation.epoch}")
        needs_magnitude = allocation.max_label_magnitude and not data.content_probes
        if needs_magnitude or allocation.content_probes not in (b"", data.content_probes):
            self._restore_dataset_state(data.loader, allocation.epoch)
            content_probes, _, data.label_magnitude = probe_content(data.loader, samples)
            if is_other_content(allocation.content_probes, content_probes):
                raise SampleListChangedError("the samples are not those that were committed for this epoch")
        samples.save_as(allocation.digest, self._lists_directory)
        return samples

    def _split_request(self, request: wire.ForwardRequest, first_row: int = 0) -> list[_Chunk]:
        positions = np.frombuffer(request.positions, INDEX_DTYPE)
        head_start = len(positions) - (request.head_allocation.head_count if request.head_allocation else 0)
        chunks: list[_Chunk] = []
        for allocation, start, stop in (
            (request.allocation, 0, head_start - request.substitute_count),
            (request.allocation, head_start - request.substitute_count, head_start),
            (request.head_allocation, head_start, len(positions)),
        ):
            if allocation and start < stop:
                data = self._open_allocation(allocation)
                for row in range(start, stop, data.loader.chunk_size):
                    key = (request.spec.window, self._client_index, len(chunks))
                    indices = data.order[positions[row : min(row + data.loader.chunk_size, stop)]]
                    chunks.append(_Chunk(data, key, row, indices))
        return [chunk for chunk in chunks if chunk.first_row >= first_row]

    def _get_checksums(self, request: wire.ForwardRequest, chunks: list[_Chunk]) -> wire.PassChecksums:
        keys = [chunk.key for chunk in chunks]
        own_count = sum(chunk.first_row < request.row_count - request.substitute_count for chunk in chunks)
        return wire.PassChecksums(*map(self._engine.combine_checksums, (keys[:own_count], keys[own_count:])))

    def _run_chunk_backward(
        self, request: wire.ForwardRequest, chunk: _Chunk, inputs: Any, gradient_parts: deque[memoryview]
    ) -> torch.Tensor:
        layout = chunk.data.loader.layout
        assert layout
        rows = take_bytes(gradient_parts, len(chunk.indices) * layout.activation_gradient.row_bytes)
        with convert_task_errors("the client model's backward pass"):
            return self._engine.run_backward(
                request.weights, inputs, chunk.key, rows, layout, request.spec.attempt
            )

    def _load_chunk(self, chunk: _Chunk) -> tuple[Any, torch.Tensor]:
        batch = self._boundary_batches.get(chunk.batch_key) if self._boundary_batches else None
        loader = (chunk.data if batch else self._select_epoch(chunk.data)).loader
        assert chunk.data.allocation
        try:
            inputs, labels = batch or loader.load_rows(chunk.dataset_rows, *chunk.key)
            magnitude = measure_magnitude(inputs)
            measure_magnitude(loader.check_labels(labels))
        except Exception as error:
            raise_if_host_error(error)
            raise _UnreadableChunkError from error
        if loader.layout is None:
            self._epochs.pop(chunk.data.allocation.epoch, None)
            raise DataError("the dataset became readable after it was loaded; it will be loaded again")
        limit = chunk.data.allocation.max_input_magnitude
        if limit and magnitude > limit:
            raise _InputOutlierError("inputs", magnitude, limit)
        limit = chunk.data.allocation.max_label_magnitude
        if (
            limit
            and not (chunk.data.label_magnitude or chunk.data.has_repeated_label_probes)
            and labels.any()
        ):
            # An outage may have hidden the labels from the first probes.
            chunk.data.label_magnitude = probe_content(loader, chunk.data.committed_list).label_magnitude
            chunk.data.has_repeated_label_probes = True
        if limit and chunk.data.label_magnitude > limit:
            raise _InputOutlierError("labels", chunk.data.label_magnitude, limit)
        return inputs, labels

    def _report_unreadable(
        self, job: WindowJob, chunks: list[_Chunk], cause: Exception
    ) -> wire.UnreadableSamples:
        errors, failures = {}, []
        chunk_errors = [chunk.find_unreadable_rows() for chunk in self._iterate_selected_chunks(chunks)]
        if is_augmentation := not any(chunk_errors):
            chunk_errors = [
                chunk.find_failed_augmentation() for chunk in self._iterate_selected_chunks(chunks)
            ]
        for chunk, kinds in zip(chunks, chunk_errors, strict=True):
            for index, error in kinds.items():
                errors[chunk.first_row + index] = error
                failures.append((chunk.data, int(chunk.indices[index])))
                if (allocation := chunk.data.allocation) and allocation == job.request.head_allocation:
                    heads = self._unreadable_heads.setdefault((allocation.epoch, allocation.digest), {})
                    heads[int(chunk.indices[index])] = is_augmentation
        if not errors:
            # Every sample is readable alone: the failure was transient, or the labels vary in dtype.
            if isinstance(cause.__cause__, OSError):
                raise cause.__cause__
            with convert_task_errors("loading a batch"):
                raise cause.__cause__ or cause
        requested_count = sum(len(chunk.indices) for chunk in chunks)
        burst_size = 0 if is_augmentation else self._measure_burst(job, failures, requested_count)
        detail = ", ".join(sorted(set(errors.values())))
        data = failures[0][0]
        indices = [index for other, index in failures if other is data and burst_size]
        ranges = find_unreadable_ranges(data.is_unreadable, data.committed_list.sample_count, indices)
        return wire.UnreadableSamples(job.request_key, list(errors), detail, burst_size, ranges)

    def _measure_burst(
        self, job: WindowJob, failures: list[tuple[_EpochData, int]], requested_count: int
    ) -> int:
        data = self._select_epoch(failures[0][0])
        indices = [index for other, index in failures if other is data]
        burst_size = measure_burst(
            data.is_unreadable, data.committed_list.sample_count, indices, requested_count
        )
        if not (
            burst_size or all(self._select_epoch(other).is_unreadable(index) for other, index in failures)
        ):
            raise DataError("samples were unreadable for a moment")  # An outage ended before the probes.
        if burst_size and data.allocation and MISSING_ROW in data.committed_list.get_rows(np.array(indices)):
            data.failed_requests.add(_identify_request(job))
            if time.monotonic() >= data.reload_at:
                self._epochs.pop(data.allocation.epoch, None)  # The next request lists the samples again.
        return burst_size

    def _record_samples(
        self, job: WindowJob, chunks: list[_Chunk], labels: memoryview, first_row: int = 0
    ) -> None:
        """`chunks` and `labels` cover the request's rows from `first_row` on."""
        request = job.request
        own_count = request.row_count - request.substitute_count
        own_chunks = [chunk for chunk in chunks if chunk.first_row < own_count]
        own_bytes = len(labels) // request.row_count * own_count if own_chunks else 0
        if first_row == 0:
            self._append_record(job, own_chunks, labels[:own_bytes], is_substitution=False)
        if first_row <= own_count and (request.revision or request.substitute_count or request.moved_offsets):
            self._append_record(job, chunks[len(own_chunks) :], labels[own_bytes:], is_substitution=True)
        job.is_recorded |= first_row == 0

    def _append_record(
        self, job: WindowJob, chunks: list[_Chunk], labels: memoryview, is_substitution: bool
    ) -> None:
        request, spec = job.request, job.request.spec
        layout = chunks[0].data.loader.layout if chunks else None
        label_type = layout.label if layout else RowType("uint8", ())
        segments = [
            (allocation.epoch, allocation.digest, sum(len(chunk.indices) for chunk in group))
            for allocation, group in itertools.groupby(chunks, lambda chunk: chunk.data.allocation)
            if allocation
        ]
        indices = b"".join(chunk.indices.tobytes() for chunk in chunks)
        start = chunks[0].first_row * INDEX_DTYPE.itemsize if chunks else 0
        record = SampleRecord(
            spec.attempt,
            spec.window,
            spec.completed_steps,
            spec.weights_version,
            spec.weights_digest,
            job.link_count,
            segments,
            bytes(request.offsets[start : start + len(indices)]),
            indices,
            label_type,
            bytes(labels) if label_type.row_bytes <= MAX_RECORDED_LABEL_BYTES else b"",
            request.revision,
            is_substitution,
            request.moved_offsets if is_substitution else b"",
        )
        self._restore_records()
        self._records.append_record(record)
        self._sealed_labels.add_record(record)


def _identify_request(job: WindowJob) -> tuple[int, int, int]:
    return job.request.spec.attempt, job.request.spec.window, job.request.revision


@contextlib.contextmanager
def _prefetch_chunks(chunks: Iterable[_Chunk]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for loader, group in itertools.groupby(chunks, lambda chunk: chunk.data.loader):
            rows = itertools.chain.from_iterable(chunk.dataset_rows for chunk in list(group))
            stack.enter_context(loader.prefetch_rows(rows))
        yield
