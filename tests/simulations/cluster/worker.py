"""`gpsl.client.connection.protocol.Worker` for the hash model, with the real sample order."""

import hashlib
import math
import struct

from msgspec.structs import replace

from gpsl.client.connection.chain import ClientChain
from gpsl.client.datasets.sample_list import SampleListChangedError
from gpsl.errors import TaskError
from gpsl.ledger.commands import VALIDATION_EPOCH
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import RowsChanged, WindowsChanged
from gpsl.sampling import build_sample_order
from gpsl.sampling.boundary import list_head_candidates, list_tail_candidates
from gpsl.sampling.permutation import find_head_ranks
from tests.simulations.cluster import model


def decode_indices(data):
    return struct.unpack(f"<{len(data) // 4}I", data)


class HashWorker:
    fingerprint = model.FINGERPRINT

    def __init__(self, client, announcement):
        self.chain = ClientChain(announcement.run_id, client.chains[announcement.run_id])
        self._client = client
        self._index = announcement.client_index
        self._seed = announcement.settings.training.get_order_seed()
        self._is_evaluation = announcement.settings.is_evaluation
        self._allows_row_storage = client.allows_row_storage
        self._orders = {}
        self._uploads = client.uploads[announcement.run_id, client.disk_number]
        self._validation_uploads = client.uploads[announcement.run_id, client.disk_number, "validation"]
        self._unreadable_heads = {}
        self._answered_requests = {}

    def take_inventory(self, request):
        sample_count = self._client.sample_count
        self._client.check_writable()
        self._client.saved_sample_counts.add(sample_count)
        unreadable, tail = self._unreadable_heads.get(request.epoch, set()), []
        get_order = self._get_order
        if request.previous_allocation and request.previous_allocation.epoch == request.epoch:
            unreadable, previous = set(), request.previous_allocation
            if not previous.head_count or sample_count >= previous.sample_count:
                get_order = self._build_order  # `ClientWorker` needs no saved list then.
        if request.tail_positions:
            order = get_order(request.previous_allocation)
            tail = [order[position] for position in request.tail_positions if order[position] < sample_count]
        unreadable = {index for index in unreadable if index < sample_count}
        excluded = tuple(sorted(unreadable.union(tail)))
        ranks = find_head_ranks(sample_count, self._seed, request.epoch, self._index, tail, unreadable)
        digest = hashlib.sha256(b"%d" % sample_count).digest()
        layout = model.LAYOUT if sample_count or self._is_evaluation else None
        if layout and request.epoch and self._client.defect == "wrong layout":
            layout = model.WRONG_LAYOUT
        if not request.head_candidate_count:
            return wire.Inventory(request.request_id, sample_count, digest, excluded, layout, ranks, b"", 1.0)
        if request.tail_candidate_count:
            self._get_order(previous := request.previous_allocation)
            tail = list_tail_candidates(
                previous.sample_count, self._seed, previous.epoch, self._index, request.tail_candidate_count
            )
        tail = tuple(index if index < sample_count else None for index in tail)
        head = list_head_candidates(
            sample_count, self._seed, request.epoch, self._index, request.head_candidate_count, tail
        )
        return wire.Inventory(
            request.request_id,
            sample_count,
            digest,
            (),
            layout,
            input_magnitude=1.0,
            tail_candidates=tail,
            head_candidates=head,
        )

    def check_allocation(self, allocation):
        self._get_order(allocation)

    def record_invalidated_range(self, invalidated_range):
        self._client.check_writable()

    def run_forward(self, job):
        yield
        if job.request.first_row == job.request.row_count:
            return wire.ForwardReply(job.request_key, model.encode_values(), model.encode_values())
        if self._client.has_outage:
            return wire.UnreadableSamples(job.request_key, [0], "FileNotFoundError", burst_size=1)
        spec, magnitude = job.request.spec, self._client.input_magnitude
        limit = (job.request.allocation or job.request.head_allocation).max_input_magnitude
        if limit and magnitude > limit:
            return wire.InputOutlier(spec.attempt, spec.window, magnitude, limit)
        request = job.request
        labels = self._load_labels(request, request.first_row)
        if None in labels:
            return self._report_unreadable(job, labels)
        while self._client.defect == "hang":
            yield
        if self._client.defect == "exception":
            raise TaskError("the forward pass failed")
        (weight,) = model.decode_values(job.request.weights)
        head_count = request.head_allocation.head_count if request.head_allocation else 0
        own_count = len(labels) - request.substitute_count - head_count
        chunks, labels = (
            (labels[request.first_row : own_count], labels[own_count:]),
            labels[request.first_row :],
        )
        activations = [
            model.compute_activation(weight, spec.window, label, chunk) for chunk in chunks for label in chunk
        ]
        if self._client.defect == "wrong shape":
            activations.append(0)
        self._answered_requests[spec.attempt, spec.window] = request
        return wire.ForwardReply(
            job.request_key, model.encode_values(*activations), model.encode_values(*labels)
        )

    def upload_rows(self, request, link_count):
        ranks = range(request.first_rank, request.first_rank + request.row_count)
        reply = None
        for start in range(0, len(ranks), request.part_rows):
            yield reply
            while self._client.defect == "hang":
                yield
            if isinstance(
                reply := self._build_part(request, ranks[start:][: request.part_rows]), wire.RowFailure
            ):
                break
        return reply

    def record_past_use(self, use):
        pass

    def record_progress(self, progress):
        self._client.check_writable()

    def find_changed_rows(self, stored_ranks):
        for stored in stored_ranks:
            yield
            if stored.allocation.epoch == VALIDATION_EPOCH:
                labels = model.get_validation_labels(self._index)
                if self._validation_uploads.get(int(stored.allocation.digest)) != labels:
                    self._client.simulation.coverage["withdrawn validation rows"] += 1
                    yield RowsChanged(VALIDATION_EPOCH, [(0, stored.allocation.sample_count)])
                continue
            epoch, order = stored.allocation.epoch, self._get_order(replace(stored.allocation, head_count=0))
            ranks = {rank for bounds in stored.ranges for rank in range(*bounds)}
            ranks.update(r for r in range(stored.first_rank, len(order)) if (epoch, r) in self._uploads)
            if ranges := [
                (rank, rank + 1)
                for rank in sorted(ranks)
                if self._uploads.get((epoch, rank)) != {order[rank] not in self._client.unreadable_indices}
            ]:
                yield RowsChanged(epoch, ranges)

    def find_changed_windows(self, recheck):
        yield
        requests = {
            window: self._answered_requests.get((recheck.attempt, window)) for window in recheck.windows
        }
        if windows := [
            window
            for window, request in requests.items()
            if not request or None in self._load_labels(request)
        ]:
            self._client.simulation.coverage["withdrawn open windows"] += 1
            return WindowsChanged(recheck.attempt, windows)
        return None

    def handle_invalidation(self, invalidation):
        for start, stop in invalidation.ranges:
            for rank in range(start, stop):
                self._uploads.pop((invalidation.epoch, rank), None)

    def run_backward(self, job, gradient_parts):
        yield
        labels = self._load_labels(job.request)
        if None in labels:
            self._client.simulation.coverage["backward passes with unreadable samples"] += 1
            return self._report_unreadable(job, labels)
        (weight,) = model.decode_values(job.request.weights)
        gradient = model.compute_gradient(weight, labels, model.decode_values(b"".join(gradient_parts)))
        if self._client.defect == "NaN gradient":
            gradient = math.nan
        return wire.BackwardReply(job.request_key, model.encode_values(gradient))

    def load_early(self, request, rows):
        yield from ()

    def check_validation_dataset(self):
        """The simulated validation set always loads. A defect fails only its pass."""

    def run_validation(self, request):
        yield
        if self._client.defect == "exception":
            raise TaskError("the validation pass failed")
        all_labels = model.get_validation_labels(self._index)
        self._validation_uploads[request.evaluation_id] = all_labels
        labels = all_labels[request.first_row :][: request.max_rows]
        (weight,) = model.decode_values(request.weights)
        activations = [model.compute_activation(weight, 0, label) for label in labels]
        tensors = model.encode_values(*activations), model.encode_values(*labels)
        reply = wire.ValidationReply(request.evaluation_id, request.first_row, len(all_labels), *tensors)
        keys = model.encode_sample_keys(self._index, labels) if self._allows_row_storage else b""
        return replace(reply, sample_keys=keys)

    def _build_part(self, request, ranks):
        client, allocation = self._client, request.allocation
        if client.has_outage:
            return wire.RowFailure(request.request_id, "FileNotFoundError", burst_size=1)
        if (limit := allocation.max_input_magnitude) and client.input_magnitude > limit:
            outlier = wire.InputOutlier(0, request.window, client.input_magnitude, limit)
            return wire.RowFailure(request.request_id, outlier=outlier)
        indices = [self._get_order(replace(allocation, head_count=0))[rank] for rank in ranks]
        if client.defect == "exception":
            raise TaskError("the forward pass failed")
        (weight,) = model.decode_values(request.weights)
        labels = [model.get_label(self._index, i) for i in indices if i not in client.unreadable_indices]
        activations = [model.compute_uploaded_activation(weight, allocation.epoch, label) for label in labels]
        unreadable_rows = [row for row, index in enumerate(indices) if index in client.unreadable_indices]
        for row, rank in enumerate(ranks):
            self._uploads.setdefault((allocation.epoch, rank), set()).add(row not in unreadable_rows)
        return wire.RowPart(
            request.request_id,
            ranks.start,
            model.encode_values(*activations, *[0] * (client.defect == "wrong shape")),
            model.encode_values(*labels),
            memoryview(struct.pack(f"<{len(indices)}I", *indices)),
            model.LAYOUT,
            unreadable_rows,
            "OSError" if unreadable_rows else "",
        )

    def _get_order(self, allocation):
        if allocation not in self._orders:
            if allocation.sample_count not in {self._client.sample_count, *self._client.saved_sample_counts}:
                raise SampleListChangedError(f"no sample list has {allocation.sample_count} samples")
            self._orders[allocation] = self._build_order(allocation)
        return self._orders[allocation]

    def _build_order(self, allocation):
        return build_sample_order(
            allocation.sample_count,
            self._seed,
            allocation.epoch,
            self._index,
            allocation.head_count,
            allocation.excluded,
            allocation.head_indices,
        ).tolist()

    def _load_labels(self, request, first_row=0):
        """Return each row's label, or None if its sample is unreadable."""
        positions, labels = decode_indices(request.positions), []
        head_start = len(positions) - (request.head_allocation.head_count if request.head_allocation else 0)
        for row, position in enumerate(positions):
            allocation = request.allocation if row < head_start else request.head_allocation
            index = self._get_order(allocation)[position]
            is_readable = row < first_row or index not in self._client.unreadable_indices
            if not is_readable and row >= head_start:
                self._unreadable_heads.setdefault(allocation.epoch, set()).add(index)
            labels.append(model.get_label(self._index, index) if is_readable else None)
        return labels

    def _report_unreadable(self, job, labels):
        rows = [row for row, label in enumerate(labels) if label is None]
        return wire.UnreadableSamples(job.request_key, rows, "OSError")
