"""One evaluation of a committed state on the clients' validation sets. Training never waits for it.

Each client has one request in flight, and gets the next after the trainer has consumed the reply. Clients
that make no progress are listed as missing instead of holding the result back.
"""

import msgspec

from gpsl.coordinator.environment import Environment
from gpsl.coordinator.sessions import Sessions
from gpsl.ledger.commands import RecordEvaluation
from gpsl.ledger.layout import is_finite
from gpsl.ledger.run_state import Checkpoint, RunState
from gpsl.protocol import trainer_messages as trainer
from gpsl.protocol.client_messages import ValidationReply, ValidationRequest, needs_pacing

MAX_REPLY_BYTES = 16 * 2**20
MAX_REPLY_ROWS = 4096
DISCONNECTED_TIMEOUT_S = 45.0
"""Applies if no awaited client has a session. A connected one may be decoding, and gets the full timeout."""
MEMORY_FRACTION = 0.125
"""The replies in flight take at most this fraction of `max_in_flight_bytes`, or one row for each client."""


class Evaluation:
    def __init__(
        self,
        evaluation_id: int,
        run: RunState,
        checkpoint: Checkpoint,
        environment: Environment,
        sessions: Sessions,
    ) -> None:
        assert run.initialization and run.epoch
        self.evaluation_id = evaluation_id
        self.checkpoint = checkpoint
        self._environment = environment
        self._sessions = sessions
        self._layout = run.initialization.layout
        self._timeout_s = run.settings.cluster.departure_timeout_s
        self._last_progress_at = environment.get_time()
        members = [client for client, allocation in enumerate(run.epoch.allocations) if allocation]
        self._missing_clients = list(run.departures)
        self._next_rows = {client: 0 for client in members if client not in run.departures}
        self._total_rows: dict[int, int] = {}
        self._clients_at_trainer: set[int] = set()
        self._weights: memoryview | None = None
        self._weights_version = checkpoint.weights_version
        self._is_finishing = False
        self._row_bytes = self._layout.activation.row_bytes + self._layout.label.row_bytes
        reply_bytes = min(
            MAX_REPLY_BYTES, run.settings.training.max_in_flight_bytes * MEMORY_FRACTION / len(members)
        )
        self._max_rows = min(max(1, int(reply_bytes / self._row_bytes)), MAX_REPLY_ROWS)
        environment.send_to_trainer(
            trainer.BeginEvaluation(evaluation_id, self._layout, checkpoint.state_digest)
        )

    def request_rows(self, client: int) -> None:
        if self._weights is not None and client in self._next_rows and client not in self._clients_at_trainer:
            client_count, reply_bytes = len(self._next_rows), self._max_rows * self._row_bytes
            request = ValidationRequest(
                self.evaluation_id,
                self._weights_version,
                self._weights,
                self._next_rows[client],
                self._max_rows,
                needs_pacing(client_count, client_count * max(reply_bytes, len(self._weights))),
            )
            self._sessions.send_request(client, request, reply_bytes)

    def handle_client_reply(self, client: int, reply: ValidationReply) -> str:
        """Return what is wrong with `reply`, or an empty string."""
        if reply.evaluation_id != self.evaluation_id or reply.first_row != self._next_rows.get(client):
            return ""
        if reply.error:
            return self._exclude_client(
                client, f"its validation failed with {reply.error}; see the client's log"
            )
        activation, label = self._layout.activation, self._layout.label
        row_count = len(reply.labels) // label.row_bytes
        if (len(reply.activations), len(reply.labels)) != (
            row_count * activation.row_bytes,
            row_count * label.row_bytes,
        ):
            return self._exclude_client(client, "its validation samples have the wrong shape")
        if not (is_finite(reply.activations, activation) and is_finite(reply.labels, label)):
            return self._exclude_client(client, "its validation samples contain NaN or infinity")
        self._last_progress_at = self._environment.get_time()
        self._next_rows[client] += self._max_rows
        self._total_rows[client] = reply.total_rows
        if row_count:
            self._clients_at_trainer.add(client)
            self._environment.send_to_trainer(
                trainer.EvaluateRows(self.evaluation_id, client, reply.activations, reply.labels)
            )
        else:
            self._continue_client(client)
        return ""

    def handle_trainer_reply(self, reply: trainer.EvaluationReply) -> RecordEvaluation | None:
        """Return the result once there is one."""
        if reply.evaluation_id != self.evaluation_id:
            return None
        self._last_progress_at = self._environment.get_time()
        match reply:
            case trainer.EvaluationBegun():
                self._weights = reply.weights
                if reply.weights_version is not None:
                    self._weights_version = reply.weights_version
                for client in self._next_rows:
                    self.request_rows(client)
            case trainer.RowsEvaluated():
                self._clients_at_trainer.discard(reply.client)
                self._continue_client(reply.client)
            case trainer.EvaluationFinished():
                unreadable_samples = self._count_unreadable_samples(reply.result)
                return msgspec.structs.replace(reply.result, unreadable_samples=unreadable_samples)
            case trainer.EvaluationFailed():
                return RecordEvaluation(self.checkpoint.step, 0, {}, [], [], reply.detail)
        return None

    def check_completion(self) -> None:
        idle_s = self._environment.get_time() - self._last_progress_at
        is_expired = idle_s > self._timeout_s or (
            idle_s > DISCONNECTED_TIMEOUT_S
            and not any(client in self._sessions for client in self._next_rows)
        )
        if self._weights is not None and not self._is_finishing and (is_expired or not self._next_rows):
            self._is_finishing = True
            missing_clients = sorted([*self._missing_clients, *self._next_rows])
            self._next_rows.clear()
            self._environment.send_to_trainer(
                trainer.FinishEvaluation(self.evaluation_id, self.checkpoint.step, missing_clients)
            )

    def _count_unreadable_samples(self, result: RecordEvaluation) -> dict[int, int]:
        counts = {c: self._total_rows[c] for c in sorted(self._total_rows.keys() - result.missing_clients)}
        for entry in result.clients:
            counts[entry.client] -= entry.sample_count
        return {client: count for client, count in counts.items() if count > 0}

    def _continue_client(self, client: int) -> None:
        if self._next_rows.get(client, 0) >= self._total_rows[client]:
            self._next_rows.pop(client, None)
        self.request_rows(client)

    def _exclude_client(self, client: int, problem: str) -> str:
        del self._next_rows[client]
        self._missing_clients.append(client)
        return problem


def find_unevaluated_checkpoint(run: RunState) -> Checkpoint | None:
    """Return the final state of a finished run, else the newest checkpoint, unless it has an evaluation."""
    if run.epoch is None or not (run.is_finished or run.checkpoints):
        return None
    checkpoint = run.latest_checkpoint if run.is_finished else run.checkpoints[-1]
    return checkpoint if run.evaluation is None or run.evaluation.step < checkpoint.step else None
