"""What the clients were asked and what they sent in one run."""

from collections import defaultdict

from gpsl.protocol import client_messages as wire
from tests.cluster_simulation import model
from tests.cluster_simulation.reference import Sample
from tests.cluster_simulation.run_checker import require
from tests.cluster_simulation.worker import decode_indices


class ClientReplies:
    def __init__(self):
        self.sample_counts = set()
        self.uploaded_row_count = 0
        self.summed_windows = set()
        self._requests = defaultdict(dict)
        """By attempt and window, each client's last one."""
        self._revisions = {}
        self._samples = {}
        self._gradient_senders = defaultdict(set)
        self._gradient_parts = defaultdict(bytes)
        self._backward_requests = {}
        self._partial_sums = defaultdict(dict)
        self._complete_sums = {}
        """By window, the leader's term and what each client contributed."""
        self._recorded_window_counts = defaultdict(int)
        """By client, what its disk should hold about the gradients that it has sent."""
        self._unrecorded_windows = set()
        """A client has lost the record of its gradient in their complete sum."""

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
                self._recorded_window_counts[client] = max(self._recorded_window_counts[client], window + 1)

    def check_received_gradient(self, client, key):
        """A sum is complete when the neighbors of all its clients are in it."""
        request, gradients = self._backward_requests[client, key.attempt, key.window, key.revision]
        terms = self._partial_sums[request.training_pass, key.window]
        terms[client] = request.neighbors, bytes(key.positions), gradients
        if all(neighbor in terms for neighbors, *_ in terms.values() for neighbor in neighbors):
            self.summed_windows.add(key.window)
            self._check_complete_sum(key.window, key.attempt >> 32, terms)

    def _check_complete_sum(self, window, leader_term, terms):
        previous_leader_term, previous_terms = self._complete_sums.get(window, (leader_term, terms))
        is_excluded = window in self._unrecorded_windows and leader_term != previous_leader_term
        require(
            is_excluded or terms == previous_terms,
            f"the replicas have received two different complete sums of window {window}",
        )
        self._complete_sums[window] = leader_term, terms
        is_recorded = all(window < self._recorded_window_counts[client] for client in terms)
        (self._unrecorded_windows.discard if is_recorded else self._unrecorded_windows.add)(window)

    def handle_wiped_disk(self, client):
        """The client can no longer tell a new leader of its gradients, which the threat model excludes."""
        self._recorded_window_counts[client] = 0
        self._unrecorded_windows |= {w for w, (_, terms) in self._complete_sums.items() if client in terms}

    def has_complete_sum(self, window):
        return window in self._complete_sums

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
