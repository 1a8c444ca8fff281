"""What the clients were asked and what they sent in one run."""

from collections import defaultdict

from gpsl.protocol import client_messages as wire
from tests.simulations.cluster import model
from tests.simulations.cluster.reference import Sample
from tests.simulations.cluster.run_checker import require
from tests.simulations.cluster.worker import decode_indices


class ClientReplies:
    def __init__(self):
        self.sample_counts = set()
        self.uploaded_row_count = 0
        self.summed_windows = set()
        self.uploaded_samples = {}
        """The rank of each that a `RowPart` has had since it was last withdrawn, alone or with its client."""
        self.failed_validations = set()
        """The client and the evaluated step of each validation reply with an error."""
        self.validation_steps = {}
        """By client and evaluation id, the step of the last request."""
        self._requests = defaultdict(dict)
        """By attempt and window, each client's last one."""
        self._revisions = {}
        self._samples = {}
        self._gradient_senders = defaultdict(set)
        self._gradient_parts = defaultdict(bytes)
        self._backward_requests = {}
        self._partial_sums = defaultdict(dict)
        self._readable_sums = {}
        """For each sample of a sum that a replica could read, what each client contributed to that sum."""

    def record_request(self, client, request):
        if isinstance(request, wire.ForwardRequest):
            key = request.spec.attempt, request.spec.window
            self._requests[key][client] = max(
                request, self._requests[key].get(client, request), key=lambda r: r.revision
            )
            first_request = self._revisions.setdefault((client, *key, request.revision), request)
            require(
                _list_rows(first_request) == _list_rows(request),
                f"a retry of window {key[1]} requests other rows in revision {request.revision}",
            )
            self._gradient_parts.pop((client, *key), None)
            return
        key = request.attempt, request.window
        self._gradient_parts[client, *key] += request.activation_gradients
        if isinstance(request, wire.BackwardRequest):
            revision = self._requests[key][client].revision
            self._backward_requests[client, *key, revision] = request, self._gradient_parts[client, *key]

    def record_reply(self, client, reply):
        match reply:
            case wire.Inventory():
                self.sample_counts.add((client, reply.sample_count))
            case wire.ValidationReply() if reply.error:
                self.failed_validations.add((client, self.validation_steps[client, reply.evaluation_id]))
            case wire.ForwardReply():
                key = reply.request_key.attempt, reply.request_key.window
                rows = _list_rows(self._revisions[client, *key, reply.request_key.revision])
                labels = model.decode_values(reply.labels)
                self.uploaded_row_count += len(labels)
                for row, label in zip(rows[len(rows) - len(labels) :], labels, strict=True):
                    sample = Sample(row[1], *model.get_sample(label))
                    require(
                        self._samples.setdefault((client, *key, *row), sample) == sample,
                        f"a retry of window {key[1]} names another sample at offset {row[0]}",
                    )
            case wire.BackwardReply():
                window = reply.request_key.window
                self._gradient_senders[reply.request_key.attempt, window].add(client)

    def record_row_part(self, request, part):
        labels = model.decode_values(part.labels)
        self.uploaded_row_count += len(labels)
        rows = [row for row in range(len(part.indices) // 4) if row not in part.unreadable_rows]
        for row, label in zip(rows, labels, strict=True):
            self.uploaded_samples[Sample(request.allocation.epoch, *model.get_sample(label))] = (
                part.first_rank + row
            )

    def withdraw_samples(self, client, is_withdrawn=lambda epoch, rank: True):
        for sample, rank in list(self.uploaded_samples.items()):
            if sample.client == client and is_withdrawn(sample.epoch, rank):
                del self.uploaded_samples[sample]

    def check_received_gradient(self, client, key):
        request, gradients = self._backward_requests[client, key.attempt, key.window, key.revision]
        forward_request = self._revisions[client, key.attempt, key.window, key.revision]
        terms = self._partial_sums[request.training_pass, key.window]
        terms[client] = request, forward_request, gradients
        if not any(request.holds_sum_key for request, *_ in terms.values()):
            self.check_unmasked_sum(request.training_pass, key.window)

    def check_unmasked_sum(self, training_pass, window):
        """Two complete sums are equal, or share no position of any sample order.

        Each epoch has two independent orders: that of its head, and that of its other rows.
        """
        terms = self._partial_sums[training_pass, window]
        if not all(neighbor in terms for request, *_ in terms.values() for neighbor in request.neighbors):
            return
        self.summed_windows.add(window)
        gradients = {}
        for client, (_, request, data) in terms.items():
            head_epoch = request.head_allocation and request.head_allocation.epoch
            rows = zip(_list_rows(request), model.decode_values(data), strict=True)
            gradients |= {(e, e == head_epoch, client, position): g for (_, e, position), g in rows if g}
        for sample in gradients:
            require(
                self._readable_sums.setdefault(sample, gradients) == gradients,
                f"the replicas have received two different complete sums with {sample}, in window {window}",
            )

    def get_window_samples(self, attempt, window, trains_client, withdrawn_clients):
        """Return the samples of a committed window in slot order."""
        rows = []
        for client, request in self._requests[attempt, window].items():
            own_count, moved_offsets = (
                request.row_count - request.substitute_count,
                decode_indices(request.moved_offsets),
            )
            for index, row in enumerate(() if client in withdrawn_clients else _list_rows(request)):
                sample = self._samples.get((client, attempt, window, *row))
                if sample and (index >= own_count or row[0] not in moved_offsets):
                    rows.append((row[0], sample))
        samples = [sample for _, sample in sorted(rows)]
        senders = self._gradient_senders[attempt, window]
        require(trains_client or not senders, f"window {window} has no backward phase, but got gradients")
        missing_clients = {sample.client for sample in samples} - senders if trains_client else set()
        require(
            not missing_clients, f"P1: window {window} commits without the gradients of {missing_clients}"
        )
        return samples


def _list_rows(request):
    """Return the offset, the epoch and the position of each row."""
    head_count = request.head_allocation.head_count if request.head_allocation else 0
    allocations = [request.allocation] * (request.row_count - head_count) + [
        request.head_allocation
    ] * head_count
    epochs = [allocation.epoch for allocation in allocations]
    return list(zip(decode_indices(request.offsets), epochs, decode_indices(request.positions), strict=True))
