"""Answers one run's requests from one client's data, and records the samples that it loads."""

import itertools
import os
from collections import deque
from collections.abc import Callable, Generator
from pathlib import Path
from typing import Any

import numpy as np
import torch
from msgspec.structs import replace

from gpsl.client.chain_files import ChainFiles
from gpsl.client.connection.chain import ClientChain
from gpsl.client.connection.protocol import Computation, WindowJob
from gpsl.client.datasets.dataset_source import DatasetSource
from gpsl.client.datasets.interruption import Interruptions
from gpsl.client.datasets.inventory import InventoryTaker
from gpsl.client.datasets.manifest_store import ManifestStore
from gpsl.client.datasets.open_epochs import OpenEpochs
from gpsl.client.datasets.sample_list import SAMPLE_LISTS_DIRECTORY_NAME
from gpsl.client.datasets.unreadable_samples import (
    discard_failed_datasets,
    identify_request,
    report_unreadable_samples,
)
from gpsl.client.passes.byte_parts import join_parts, take_bytes
from gpsl.client.passes.chunks import (
    Chunk,
    InputOutlierError,
    UnreadableChunkError,
    find_loading_epoch,
    load_chunk,
    prefetch_chunks,
    prefetch_waiting_request,
    preload_tail,
    run_chunk_forward,
    split_request,
)
from gpsl.client.passes.early_loads import EarlyLoads
from gpsl.client.passes.engine import ClientEngine
from gpsl.client.passes.pass_cache import ChunkKey
from gpsl.client.passes.sealed_gradients import SealedGradients
from gpsl.client.passes.sealed_labels import SealedLabels
from gpsl.client.passes.window_recheck import WindowRechecker
from gpsl.client.past_use import PastUseRecorder
from gpsl.client.prefetch.recheck import LOST_UPLOADS_NAME, Rechecker
from gpsl.client.prefetch.row_uploader import RowUploader
from gpsl.client.record_index import RecordIndex
from gpsl.client.records import (
    CHAIN_FILE_NAME,
    LOST_RECORDS_NAME,
    MAX_RECORDED_LABEL_BYTES,
    RECORDED_DIGEST_BYTES,
    SAMPLE_FILE_PREFIX,
    UPLOAD_FILE_PREFIX,
    RecordWriter,
    SampleRecord,
    list_record_files,
    restore_run_directory,
    write_invalidated_range,
    write_last_training_run_id,
    write_previous_run_id,
)
from gpsl.client.upload_records import PROGRESS_FILE_PREFIX, ProgressRecord, UploadRecord
from gpsl.client.validation.split_store import SplitStore
from gpsl.client.validation.upload_checksums import UploadChecksums
from gpsl.client.validation.upload_recheck import find_changed_upload
from gpsl.client.validation.validation_pass import ValidationPass
from gpsl.client.validation_check import ValidationCheck
from gpsl.client.validation_records import (
    COMPLETE_MARKER_NAME,
    VALIDATION_FILE_PREFIX,
    ValidationRecord,
    ValidationRecorder,
)
from gpsl.data.pixel_digests import ImageSize
from gpsl.errors import DataError
from gpsl.ledger.commands import VALIDATION_EPOCH, Allocation, InvalidatedWindowRange
from gpsl.ledger.layout import RowType
from gpsl.model.loading import convert_task_errors
from gpsl.model.task import ClientContext
from gpsl.model.tensors import encode_tensor
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowProgress, RowsInvalidated, StoredRanks, WindowRecheck
from gpsl.sampling.permutation import (
    INDEX_DTYPE,
)

_ForwardOutcome = wire.ForwardReply | wire.UnreadableSamples | wire.InputOutlier


class ClientWorker:
    """Implements `gpsl.client.connection.protocol.Worker`."""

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
        allows_row_storage: bool = True,
        is_within_hours: Callable[[], bool] = lambda: True,
    ) -> None:
        self._run_directory = run_directory = records_directory / announcement.run_id.hex()
        run_directory.mkdir(parents=True, exist_ok=True)
        self._announcement = announcement
        self._write_run_markers()  # Opening the chain syncs the directory.
        index = RecordIndex(state_directory)
        index.register_run(run_directory)
        if announcement.has_been_member and not (
            (run_directory / CHAIN_FILE_NAME).exists() or list_record_files(run_directory)
        ):
            (run_directory / LOST_UPLOADS_NAME).touch()
            if announcement.link_count > 1:
                (run_directory / LOST_RECORDS_NAME).touch()
        self.fingerprint = engine.fingerprint
        self._chain_files = ChainFiles(run_directory, announcement.run_id, syncs_records)
        self.chain = ClientChain(announcement.run_id, self._chain_files)
        self._chain_path = str(run_directory / CHAIN_FILE_NAME)
        self._sealed_labels = SealedLabels(run_directory)
        self._sealed_gradients = SealedGradients(state_directory, announcement.run_id, announcement.task_key)
        self._engine = engine
        earlier_run_ids = announcement.previous_run_id, announcement.last_training_run_id or b""
        manifests = ManifestStore(state_directory, announcement.run_id, salt, syncs_records)
        manifests.delete_other_runs((announcement.run_id, *earlier_run_ids))
        self._source = DatasetSource(
            engine,
            context,
            announcement.client_index,
            on_load=on_load,
            interruptions=Interruptions(is_within_hours),
        )
        self._splits = SplitStore(self._source, state_directory, run_directory, salt, syncs_records)
        self._epochs = OpenEpochs(self._source, self._splits, manifests, salt)
        self._validation_checksums = UploadChecksums(run_directory, self._epochs.checksum_salt)
        recorder = ValidationRecorder(
            state_directory / SAMPLE_LISTS_DIRECTORY_NAME, salt, self._append_validation_record
        )
        self._validation = ValidationPass(
            self._source,
            self._splits,
            salt if allows_row_storage else None,
            self._validation_checksums,
            recorder.record_samples,
        )
        self._inventory = InventoryTaker(self._epochs)
        self._validation_check = ValidationCheck(self._source)
        self._syncs_records = syncs_records
        self._records, self._upload_records, self._progress_records, self._validation_records = (
            RecordWriter(
                run_directory, context.client_id, engine.training.batch_size, syncs_records, prefix, index
            )
            for prefix in (
                SAMPLE_FILE_PREFIX,
                UPLOAD_FILE_PREFIX,
                PROGRESS_FILE_PREFIX,
                VALIDATION_FILE_PREFIX,
            )
        )
        self._past_use = PastUseRecorder(records_directory, context.client_id, announcement.client_index)
        self._early_loads = EarlyLoads(self._epochs)
        self._rechecker = Rechecker(self._epochs, run_directory)
        self._window_rechecker = WindowRechecker(self._epochs)
        self._uploader = RowUploader(self._epochs, self._rechecker, self._append_upload_records)

    def adopt_datasets(self, previous: "ClientWorker") -> None:
        """Take over from the worker of an earlier run, or of this run before a continuation."""
        previous._epochs.release_dataset()
        has_same_code = previous._announcement.code_key == self._announcement.code_key
        if previous._run_directory == self._run_directory and has_same_code:
            self._source.adopt_state(previous._source)

    def observe_labels_files(self) -> None:
        self._epochs.observe_labels_files()

    def take_inventory(self, request: wire.InventoryRequest) -> wire.Inventory:
        self._epochs.update_labels()
        with self._source.interruptions.allow_interruption(request.epoch, "inventory"):
            inventory = self._inventory.take_inventory(request, max(self.chain.link_count - 1, 0))
        if self._engine.settings.is_evaluation and not inventory.sample_count:
            return replace(inventory, layout=self._validation.get_layout())
        if not self._engine.settings.is_evaluation:
            problem = self._validation_check.find_problem(
                inventory.layout, request.previous_allocation is None
            )
            inventory.validation_problem = problem[: wire.MAX_DETAIL_CHARACTERS]
        return inventory

    def check_allocation(self, allocation: Allocation) -> None:
        self._epochs.update_labels()
        self._epochs.check_allocation(allocation)

    def record_invalidated_range(self, invalidated_range: InvalidatedWindowRange) -> None:
        self._restore_records()
        write_invalidated_range(self._run_directory, invalidated_range)
        self._splits.trained_images.handle_invalidated_range()

    def record_past_use(self, use: wire.PastUse) -> None:
        self._past_use.record_use(use)

    def _restore_records(self) -> None:
        if not os.access(self._chain_path, os.F_OK):
            restore_run_directory(self._run_directory, self.chain)
            self._write_run_markers()
            (self._run_directory / COMPLETE_MARKER_NAME).touch()
            (self._run_directory / LOST_UPLOADS_NAME).touch()  # This process still knows its uploads.
            for writer in (
                self._records,
                self._upload_records,
                self._progress_records,
                self._validation_records,
            ):
                writer.mark_moved_files()

    def _write_run_markers(self) -> None:
        write_previous_run_id(self._run_directory, self._announcement.previous_run_id)
        write_last_training_run_id(self._run_directory, self._announcement.last_training_run_id)
        if not (self._run_directory / CHAIN_FILE_NAME).exists():
            (self._run_directory / COMPLETE_MARKER_NAME).touch()

    def upload_rows(self, request: wire.RowRequest, link_count: int) -> Computation:
        """Decoding may start at once. The rest runs when the generator does."""
        steps = self._upload_rows(request, link_count)
        if data := find_loading_epoch(self._epochs, request.allocation):
            return prefetch_waiting_request(self._uploader.list_unsent_chunks(request, data), steps)
        return steps

    def _upload_rows(self, request: wire.RowRequest, link_count: int) -> Computation:
        self._epochs.update_labels()
        return (yield from self._uploader.upload_rows(request, link_count))

    def record_progress(self, progress: RowProgress) -> None:
        self._epochs.set_training_epoch(progress.epoch)
        self._rechecker.remove_epochs(progress.epoch)
        self._rechecker.update_lost_epochs(progress.stored_ranks)
        self._restore_records()
        keys = self._engine.training.get_order_seed(), self._source.client_index
        self._progress_records.append_record(
            ProgressRecord(
                *keys,
                progress.step,
                progress.epoch,
                progress.passed_positions,
                progress.dropped_positions,
                progress.replaced_positions,
                progress.void_positions,
                self.chain.link_count,
            )
        )

    def find_changed_rows(self, stored_ranks: list[StoredRanks]) -> Computation:
        self._epochs.update_labels()
        for allocation in (stored.allocation for stored in stored_ranks):
            if allocation.epoch == VALIDATION_EPOCH:
                yield from find_changed_upload(
                    self._engine, self._validation, self._validation_checksums, allocation
                )
        if training_ranks := [
            stored for stored in stored_ranks if stored.allocation.epoch != VALIDATION_EPOCH
        ]:
            yield from self._rechecker.find_changed_rows(training_ranks)
        return None

    def find_changed_windows(self, request: WindowRecheck) -> Computation:
        self._epochs.update_labels()
        return (yield from self._window_rechecker.find_changed_windows(request))

    def handle_invalidation(self, invalidation: RowsInvalidated) -> None:
        self._rechecker.remove_chunks(invalidation.epoch, invalidation.ranges)
        self._uploader.discard_unsent_rows()

    def _append_upload_records(self, records: list[UploadRecord]) -> None:
        self._restore_records()
        self._upload_records.append_record(*records)
        self._chain_files.wait_for_sync()

    def _append_validation_record(self, record: ValidationRecord) -> None:
        self._restore_records()
        self._validation_records.append_record(record)

    def run_forward(self, job: WindowJob) -> Generator[None, None, _ForwardOutcome]:
        """Decoding may start at once. The rest runs when the generator does."""
        discard_failed_datasets(self._epochs, identify_request(job.request))
        request, steps = job.request, self._compute_activations(job)
        if (
            find_loading_epoch(self._epochs, request.allocation)
            and not request.head_allocation
            and not self._early_loads.has_window(request.spec)
        ):
            return prefetch_waiting_request(split_request(self._epochs, request, request.first_row), steps)
        return steps

    def _compute_activations(self, job: WindowJob) -> Generator[None, None, _ForwardOutcome]:
        request = job.request
        self._epochs.update_labels()
        if request.allocation and request.head_allocation:
            positions = np.frombuffer(request.positions, INDEX_DTYPE)
            if tail_count := len(positions) - request.head_allocation.head_count:
                preload_tail(self._epochs, request.allocation, positions[:tail_count], request.spec.window)
                yield
        chunks = [
            self._early_loads.attach_batch(request.spec.attempt, chunk)
            for chunk in split_request(self._epochs, request, request.first_row)
        ]
        self._epochs.set_training_epoch(request.allocation.epoch if request.allocation else 0)
        self._engine.discard_windows(job.link_count - 1)
        if request.revision:
            self._engine.discard_chunks([chunk.key for chunk in chunks])
        activation_parts: list[memoryview] = []
        images: dict[int, ImageSize] = {}
        label_parts = []
        sample_checksums: dict[tuple[ChunkKey, bytes], bytes] = {}
        try:
            with prefetch_chunks(chunks):
                for chunk in chunks:
                    if activation_parts:
                        yield
                    inputs, labels, activations = run_chunk_forward(
                        self._epochs, chunk, request.weights, images, request.spec.attempt, sample_checksums
                    )
                    activation_parts.append(activations)
                    label_parts.append(encode_tensor(labels))
                    self._engine.cache.put_inputs(request.spec.attempt, chunk.key, inputs)
        except InputOutlierError as error:
            return error.build_report(request.spec.attempt, request.spec.window)
        except UnreadableChunkError as error:
            return report_unreadable_samples(self._epochs, request, chunks[len(activation_parts) :], error)
        samples = ((chunk.data.allocation.epoch, chunk.indices) for chunk in chunks if chunk.data.allocation)
        label_bytes = self._sealed_labels.restore_labels(request, join_parts(label_parts), samples)
        self._record_samples(job, chunks, label_bytes, images, request.first_row)
        layouts = {chunk.data.loader.layout for chunk in chunks}
        if len(layouts) > 1:
            raise DataError(f"the samples of its two epochs differ: {' or '.join(sorted(map(str, layouts)))}")
        layout = layouts.pop() if layouts else None
        self._window_rechecker.add_reply(request, sample_checksums, job.link_count - 1)
        self._chain_files.wait_for_sync()
        return wire.ForwardReply(
            job.request_key,
            join_parts(activation_parts),
            label_bytes,
            layout=layout,
            checksums=self._get_checksums(request, chunks),
        )

    def run_backward(
        self, job: WindowJob, gradient_parts: deque[memoryview]
    ) -> Generator[None, None, wire.BackwardReply | wire.UnreadableSamples | wire.InputOutlier]:
        discard_failed_datasets(self._epochs, identify_request(job.request))
        request, chunks = job.request, split_request(self._epochs, job.request)
        pass_id = self._sealed_gradients.identify_pass(request, gradient_parts)
        total: torch.Tensor | None = None
        images: dict[int, ImageSize] = {}
        label_parts = []
        cache, attempt = self._engine.cache, request.spec.attempt
        try:
            with prefetch_chunks(
                chunk for chunk in chunks if not (job.is_recorded and cache.has_inputs(attempt, chunk.key))
            ):
                for chunk in chunks:
                    if total is not None:
                        yield
                    inputs = cache.pop_inputs(attempt, chunk.key)
                    if inputs is None or not job.is_recorded:
                        inputs, labels = load_chunk(self._epochs, chunk, images)
                        label_parts.append(encode_tensor(labels))
                    gradient = self._run_chunk_backward(request, chunk, inputs, gradient_parts)
                    total = gradient if total is None else total.add_(gradient)
        except InputOutlierError as error:
            return error.build_report(attempt, request.spec.window)
        except UnreadableChunkError as error:
            return report_unreadable_samples(self._epochs, request, chunks, error)
        if not job.is_recorded:
            self._record_samples(job, chunks, join_parts(label_parts), images)
        assert total is not None
        self._sealed_gradients.record_gradient(request, pass_id, content := encode_tensor(total))
        return wire.BackwardReply(job.request_key, content, self._get_checksums(request, chunks))

    def load_early(
        self, request: wire.ForwardRequest, rows: wire.UpcomingRows
    ) -> Generator[None, None, None]:
        return self._early_loads.load_rows(request, rows)

    def check_validation_dataset(self) -> None:
        self._validation.check_dataset()

    def run_validation(self, request: wire.ValidationRequest) -> Generator[None, None, wire.ValidationReply]:
        self._chain_files.wait_for_sync()
        return self._validation.run_validation(request)

    def _get_checksums(self, request: wire.ForwardRequest, chunks: list[Chunk]) -> wire.PassChecksums:
        keys = [chunk.key for chunk in chunks]
        own_count = sum(chunk.first_row < request.row_count - request.substitute_count for chunk in chunks)
        return wire.PassChecksums(*map(self._engine.combine_checksums, (keys[:own_count], keys[own_count:])))

    def _run_chunk_backward(
        self, request: wire.ForwardRequest, chunk: Chunk, inputs: Any, gradient_parts: deque[memoryview]
    ) -> torch.Tensor:
        layout = chunk.data.loader.layout
        assert layout
        rows = take_bytes(gradient_parts, len(chunk.indices) * layout.activation_gradient.row_bytes)
        with convert_task_errors("the client model's backward pass"):
            return self._engine.run_backward(
                request.weights, inputs, chunk.key, rows, layout, request.spec.attempt
            )

    def _record_samples(
        self,
        job: WindowJob,
        chunks: list[Chunk],
        labels: memoryview,
        images: dict[int, ImageSize],
        first_row: int = 0,
    ) -> None:
        """`chunks`, `labels` and `images` cover the request's rows from `first_row` on."""
        request = job.request
        if images:
            self._splits.trained_images.add_images(images, request.spec.attempt, request.spec.completed_steps)
        own_count = request.row_count - request.substitute_count
        own_chunks = [chunk for chunk in chunks if chunk.first_row < own_count]
        own_bytes = len(labels) // request.row_count * own_count if own_chunks else 0
        if first_row == 0:
            self._append_record(job, own_chunks, labels[:own_bytes], is_substitution=False)
        if first_row <= own_count and (request.revision or request.substitute_count or request.moved_offsets):
            self._append_record(job, chunks[len(own_chunks) :], labels[own_bytes:], is_substitution=True)
        job.is_recorded |= first_row == 0

    def _append_record(
        self, job: WindowJob, chunks: list[Chunk], labels: memoryview, is_substitution: bool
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
            spec.weights_digest[:RECORDED_DIGEST_BYTES],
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
