"""One evaluation of a committed state on the clients' validation sets.

Each client has one request in flight, and gets the next after the trainer has consumed the reply.
The row store answers for a client whose validation rows it holds.

An evaluation is required if early stopping or `gpsl evaluate` makes the run wait for it. It then covers
exactly the clients that the ledger has as present: it repeats failed requests and has no timeout of its own,
so only a departure ends the wait for a client. Any other evaluation lists the clients that fail or make no
progress as missing, and its result is partial.

As in training, a burst of unreadable samples may be an outage of the client's storage. A required evaluation
repeats the request until `departure_timeout_s` has passed. So may an empty validation set of a client that
had one, which the result then lists as missing. No timeout runs while the run is paused.
Outside the run's hours, it keeps its replies and its timers, and sends clients no request.
Once an operator has accepted a client's failing validation, that failure counts as an empty set.
A client outside its own hours is awaited, unless the run was stopped or their hours never overlap.

A client skips the samples that may have been trained on, and reports their count. If it skips all that are
readable, it is missing at once, and the result is not partial: a repetition would skip them again.

Validation labels may be class indices if the training labels are soft, as with mixup. Only labels of one type
can be pooled, so once all clients have replied, those that deviate from the selected type count as failed.
"""

import hashlib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Set

import msgspec

from gpsl.ledger.commands import RecordEvaluation, ValidationUpload
from gpsl.ledger.layout import Layout, RowType, is_finite
from gpsl.ledger.run_state import Checkpoint, RunState
from gpsl.ledger.sample_results import KEY_BYTES
from gpsl.ledger.transitions.checkpoints import VALIDATION_FAILURE_PREFIX
from gpsl.protocol.client_messages import (
    Problem,
    ValidationReply,
    get_heartbeat_interval_s,
)
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.epoch.inventory import build_split_context
from gpsl.replica.coordinator.evaluation_timers import EvaluationTimers
from gpsl.replica.coordinator.membership.drop_guard import ALLOWED_UNREADABLE_SAMPLES
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.transfer_attempts import TransferAttempts
from gpsl.replica.coordinator.prefetch.validation_streams import ValidationReader, count_unreadable_rows
from gpsl.replica.coordinator.validation_requests import ValidationRequests
from gpsl.replica.messages import trainer_messages as trainer

DISCONNECTED_TIMEOUT_S = 45.0
"""Applies if no awaited client has a session, and none is expected back (`_may_reply`).

A connected client may be decoding, and one that the run still needs may be restarting.
"""
MAX_STOPPED_TIMEOUT_S = 300.0
"""Limits `departure_timeout_s` after `gpsl run stop`, which must release the queue."""
STORE_RETRY_INTERVAL_S = 1.0
"""A new leader may still be fetching an offline client's stored rows from another replica."""


class Evaluation:
    def __init__(
        self,
        evaluation_id: int,
        run: RunState,
        checkpoint: Checkpoint,
        environment: Environment,
        sessions: Sessions,
        reader: ValidationReader | None = None,
        allows_disk: Callable[[int], bool] = lambda client: True,
        is_revoked: Callable[[int], bool] = lambda client: False,
    ) -> None:
        """`run` is the proposed state, which the caller keeps up to date."""
        assert run.initialization and run.epoch
        self.evaluation_id = evaluation_id
        self.checkpoint = checkpoint
        self._run = run
        self._environment = environment
        self._sessions = sessions
        self._layout = run.initialization.layout
        self._timers = EvaluationTimers(environment.get_time)
        members = [client for client, allocation in enumerate(run.epoch.allocations) if allocation]
        self._initial_departures = set(run.departures)
        self._next_rows = dict.fromkeys([*members, *run.departures], 0)  # A departed one may be admitted.
        self._failure_times: dict[int, float] = {}
        self._reply_errors: dict[int, str] = {}
        self._label_types: dict[int, RowType] = {}
        """Of the rows that the trainer holds for each client."""
        self._pooled_label_type: RowType | None = None
        self._discarded_clients: set[int] = set()
        """The trainer must not pool their rows until new ones replace them."""
        self._unreadable_counts: Counter[int] = Counter()
        self._skipped_counts: Counter[int] = Counter()
        self._skip_reasons: dict[int, str] = {}
        self._emptied_clients: set[int] = set()
        self._keyed_clients: set[int] = set()
        """Those whose samples the trainer would store, since their policy allowed it when they replied."""
        self._omitted_clients: set[int] = set()
        self._requested_clients: set[int] = set()
        self._queued_clients: set[int] = set()
        """The clients that wait for their request, because each request in flight holds a copy of the
        weights."""
        self._total_rows: dict[int, int] = {}
        self._clients_at_trainer: set[int] = set()
        self._weights: memoryview | None = None
        self._weights_version = checkpoint.weights_version
        self._is_finishing = self._has_any_dataset = False
        self._requests = ValidationRequests(run, self._layout, len(members), sessions)
        self._reader, self._allows_disk = reader, allows_disk
        self._is_revoked = is_revoked
        self._transfers = TransferAttempts()
        self._weights_digest = b""
        self._stored_uploads: dict[int, ValidationUpload] = {}
        """By client, the upload from which its replies are read."""
        self._direct_clients: set[int] = set()
        """The clients whose stored replies were lost or refused."""
        self._next_store_retry_at = 0.0
        thread_count = run.initialization.pipeline.get_trainer_threads(run.settings.training)
        environment.send_to_trainer(
            trainer.BeginEvaluation(evaluation_id, self._layout, checkpoint.state_digest, thread_count)
        )

    @property
    def is_required(self) -> bool:
        return self._run.awaits_evaluation and not self._run.is_finished

    @property
    def _timeout_s(self) -> float:
        timeout_s = self._run.settings.cluster.departure_timeout_s
        return min(timeout_s, MAX_STOPPED_TIMEOUT_S) if self._run.is_stopped else timeout_s

    def set_suspended(self, is_suspended: bool) -> None:
        self._timers.set_suspended(is_suspended)

    def handle_tick(self, off_hours_clients: Iterable[int]) -> None:
        self._timers.exclude_off_hours(filter(self._is_expected_back, off_hours_clients))

    def get_awaited_clients(self) -> set[int]:
        """Return the clients that owe a reply."""
        return set(filter(self._is_awaited, self._next_rows)) - self._queued_clients

    def get_blocking_clients(self) -> tuple[set[int], float]:
        """Return the awaited clients whose replies are not stored, and the time since the last progress."""
        clients = self.get_awaited_clients() - self._stored_uploads.keys()
        if (reader := self._reader) and self._run.validation_uploads:
            clients -= {c for c in clients if reader.is_fetching_upload(c, self._weights_digest)}
        return clients, self._timers.get_time_since_progress_s()

    def request_rows(self, client: int) -> None:
        self._queued_clients.discard(client)
        if self._weights is not None and self._is_awaited(client):
            self._requested_clients.discard(client)
            if self._request_stored_reply(client):
                return
            if client in self._sessions and not self._has_request_capacity():
                self._queued_clients.add(client)
                return
            self._requested_clients.add(client)
            context = build_split_context(self._run, client, self.checkpoint.step)
            self._requests.send_request(
                client,
                self.evaluation_id,
                self._weights_version,
                self._weights,
                self._next_rows[client],
                context,
            )

    def handle_stored_reply(self, client: int, reply: ValidationReply | None) -> None:
        """Ask the client itself if `reply` is None or has a problem."""
        if client not in self._stored_uploads or client not in self._next_rows:
            return
        if reply is None or (self._is_next_reply(client, reply) and self.handle_client_reply(client, reply)):
            self._direct_clients.add(client)
            self._failure_times.pop(client, None)
            self.request_rows(client)

    def handle_session_opened(self, client: int) -> None:
        self._transfers.handle_session_opened(client)
        self.request_rows(client)

    def record_transfer(self, client: int) -> None:
        if self._is_awaited(client) and self._transfers.record_transfer(client):
            self._timers.record_progress()

    def expects_reply(self, client: int, reply: ValidationReply) -> bool:
        return client not in self._stored_uploads and self._is_next_reply(client, reply)

    def handle_client_reply(self, client: int, reply: ValidationReply) -> Problem | None:
        """Return what is wrong with the expected `reply`, if anything."""
        layout = self._get_expected_layout(client, reply)
        row_count = len(reply.labels) // layout.label.row_bytes
        max_rows = self._stored_uploads.get(client, self._requests).max_rows
        unreadable_count = count_unreadable_rows(reply, layout, max_rows)
        detail = self._check_reply(reply, layout, row_count, max_rows)
        if detail:
            if reply.layout and reply.layout.label != self._label_types.get(client, reply.layout.label):
                self._discard_rows(client)
            self._reply_errors[client] = detail
            if reply.error and self._accepts_failure(client):
                self._emptied_clients.add(client)
                del self._next_rows[client]
                return None
            problem: Problem | None = Problem(detail, bool(reply.error) and reply.is_outage)
        elif reply.total_rows == 0 and (reply.had_samples or client in self._run.validated_clients):
            problem = self._check_emptied_set(client)
        else:
            problem = self._check_burst(client, unreadable_count)
        if problem:
            self._failure_times[client] = self._timers.get_time()
            return problem
        self._failure_times.pop(client, None)
        self._timers.record_progress()
        self._transfers.record_reply(client)
        self._next_rows[client] += max_rows
        self._total_rows[client] = reply.total_rows
        self._has_any_dataset |= reply.has_dataset
        self._unreadable_counts[client] += unreadable_count
        if reply.skipped_count:
            self._skipped_counts[client] += reply.skipped_count
            self._skip_reasons[client] = reply.skip_reason
        if row_count:
            self._clients_at_trainer.add(client)
            rows, is_first = (reply.activations, reply.labels), client not in self._label_types
            self._label_types[client] = layout.label
            self._discarded_clients.discard(client)
            if reply.sample_keys and self._allows_disk(client):
                self._keyed_clients.add(client)
            self._environment.send_to_trainer(
                trainer.EvaluateRows(
                    self.evaluation_id,
                    client,
                    *rows,
                    layout.label,
                    is_first,
                    reply.sample_keys if self._allows_disk(client) else b"",
                )
            )
        else:
            self._continue_client(client)
            if self._skipped_counts[client] and not (
                client in self._next_rows or client in self._label_types
            ):
                self._emptied_clients.add(client)
        return None

    def handle_trainer_reply(self, reply: trainer.EvaluationReply) -> RecordEvaluation | None:
        """Return the result once there is one."""
        if reply.evaluation_id != self.evaluation_id:
            return None
        self._timers.record_progress()
        match reply:
            case trainer.EvaluationBegun():
                self._weights = reply.weights
                self._weights_digest = hashlib.sha256(reply.weights).digest()
                if reply.weights_version is not None:
                    self._weights_version = reply.weights_version
                for client in self._next_rows:
                    self.request_rows(client)
            case trainer.RowsEvaluated():
                self._clients_at_trainer.discard(reply.client)
                self._continue_client(reply.client)
            case trainer.EvaluationFinished() if self.is_required and (
                failed_clients := sorted(set(reply.result.missing_clients) - self._omitted_clients)
            ):
                error = "the metrics raise for the clients that `gpsl run metrics` lists as missing"
                return RecordEvaluation(self.checkpoint.step, 0, {}, [], failed_clients, error)
            case trainer.EvaluationFinished():
                return msgspec.structs.replace(
                    reply.result,
                    unreadable_samples=self._select_counts(self._unreadable_counts, reply.result),
                    is_partial=not {*self._get_departed_clients(), *self._emptied_clients}.issuperset(
                        reply.result.missing_clients
                    ),
                    is_compared_by_client=True,
                    is_ranked=True,
                    error=self._describe_empty_result(reply.result),
                    skipped_samples=self._select_counts(self._skipped_counts, reply.result),
                )
            case trainer.EvaluationFailed():
                return RecordEvaluation(self.checkpoint.step, 0, {}, [], [], reply.detail)
        return None

    def is_outdated(self, result: RecordEvaluation) -> bool:
        """Return whether the membership or a policy changed, or the run continued, during the evaluation."""
        if result.samples_digest and not all(map(self._allows_disk, self._keyed_clients)):
            return True
        return (
            self.is_required
            and not result.error
            and result.missing_clients != sorted({*self._run.departures, *self._emptied_clients})
        )

    def check_completion(self) -> dict[int, str]:
        """Return the problem of each client whose labels have turned out to deviate."""
        if self._weights is None or self._is_finishing:
            return {}
        if self._run.is_paused and not self._run.is_finished:
            self._timers.record_progress()
            self._timers.outage_start_times.clear()
        if self._queued_clients and self._is_expired():  # Only the clients with a request have timed out.
            self._timers.record_progress()
            self._failure_times |= dict.fromkeys(self.get_awaited_clients(), self._timers.get_time())
        while self._queued_clients and self._has_request_capacity():
            self.request_rows(min(self._queued_clients))
        self._retry_stored_replies()
        if self.is_required:
            self._repeat_failed_requests()
        problems = self._select_label_type() if self._is_complete() else {}
        if self._is_complete():
            self._is_finishing = True
            missing_clients = sorted(
                {
                    *self._get_departed_clients(),
                    *self._next_rows,
                    *self._emptied_clients,
                    *self._discarded_clients,
                }
            )
            self._omitted_clients = set(missing_clients)
            self._next_rows.clear()
            step = self.checkpoint.step  # Only a run's last step is ever compared.
            self._environment.send_to_trainer(
                trainer.FinishEvaluation(
                    self.evaluation_id, step, missing_clients, step == self._run.step_count
                )
            )
        return problems

    def _is_complete(self) -> bool:
        return next(self._iterate_pending_clients(), None) is None or self._is_expired()

    def _select_label_type(self) -> dict[int, str]:
        """The type of the training labels wins, then that of most clients, then the lowest client index."""
        clients = sorted(self._label_types.keys() - self._get_departed_clients() - self._next_rows.keys())
        if self._pooled_label_type or not clients:
            return {}
        pooled_type = self._layout.select_validation_label(map(self._label_types.__getitem__, clients))
        self._pooled_label_type = pooled_type
        problems = {
            client: f"its validation labels have type {label}, but other clients have {pooled_type}"
            for client, label in sorted(self._label_types.items())
            if label != pooled_type
        }
        for client in problems:
            self._discard_rows(client)
            self._failure_times[client] = self._timers.get_time()
        return problems

    def _discard_rows(self, client: int) -> None:
        del self._unreadable_counts[client], self._skipped_counts[client]
        self._next_rows[client] = 0
        if self._label_types.pop(client, None):
            self._discarded_clients.add(client)

    def _get_expected_layout(self, client: int, reply: ValidationReply) -> Layout:
        label = self._pooled_label_type or self._label_types.get(client)
        if label is None and reply.layout and self._layout.accepts_validation_label(reply.layout.label):
            label = reply.layout.label
        return msgspec.structs.replace(self._layout, label=label or self._layout.label)

    def _has_request_capacity(self) -> bool:
        assert self._weights is not None
        if self._timers.is_suspended:
            return False
        if not self._requests.has_capacity(len(self._requested_clients), self._weights):
            clients = self._requested_clients - self._failure_times.keys()
            self._requested_clients = {c for c in clients if c in self._sessions and self._is_awaited(c)}
        return self._requests.has_capacity(len(self._requested_clients), self._weights)

    def _is_next_reply(self, client: int, reply: ValidationReply) -> bool:
        return reply.evaluation_id == self.evaluation_id and reply.first_row == self._next_rows.get(client)

    def _request_stored_reply(self, client: int) -> bool:
        """Return whether the store has the next reply. A change of source starts again from the first row."""
        upload, previous = None, self._stored_uploads.pop(client, None)
        is_answering = not previous and self._next_rows[client] and client in self._sessions
        if self._reader and client not in self._direct_clients and not is_answering:
            upload = self._reader.find_upload(client, self._weights_digest)
        if upload != previous and self._next_rows[client]:
            self._discard_rows(client)
        if self._reader and upload:
            self._stored_uploads[client] = upload
            self._reader.request_reply(client, upload, self.evaluation_id, self._next_rows[client])
        return upload is not None

    def _retry_stored_replies(self) -> None:
        if self._run.validation_uploads and (now := self._timers.get_time()) >= self._next_store_retry_at:
            self._next_store_retry_at = now + STORE_RETRY_INTERVAL_S
            for client in sorted(self.get_awaited_clients() - self._stored_uploads.keys()):
                if client not in self._sessions:
                    self._request_stored_reply(client)

    def _get_departed_clients(self) -> Set[int]:
        """Return the departed clients that the evaluation omits.

        Without early stopping, training goes on, and later departures do not concern the checkpoint.
        """
        return self._run.departures.keys() if self._run.has_required_evaluations else self._initial_departures

    def _is_awaited(self, client: int) -> bool:
        return (
            self._weights is not None
            and client in self._next_rows
            and client not in self._clients_at_trainer
            and client not in self._get_departed_clients()
        )

    def _iterate_pending_clients(self) -> Iterator[int]:
        departed_clients = self._get_departed_clients()
        failed_clients = () if self.is_required else self._failure_times.keys()
        return (c for c in self._next_rows if c not in departed_clients and c not in failed_clients)

    def _is_expired(self) -> bool:
        return not self.is_required and all(map(self._has_timed_out, self._iterate_pending_clients()))

    def _has_timed_out(self, client: int) -> bool:
        return self._timers.get_idle_s(client) > self._timeout_s or (
            self._timers.get_continuous_idle_s(client) > DISCONNECTED_TIMEOUT_S
            and not self._may_reply(client)
        )

    def _is_expected_back(self, client: int) -> bool:
        run = self._run
        has_left = client in run.departures or client in run.leaving_clients
        return not (run.is_stopped or has_left or self._is_revoked(client))

    def _may_reply(self, client: int) -> bool:
        """With a row store, a client is offline for hours by design, so only an operator ends that wait."""
        run = self._run
        has_ended = run.is_finished and not run.settings.training.max_prefetch_bytes
        return client in self._sessions or (self._is_expected_back(client) and not has_ended)

    def _repeat_failed_requests(self) -> None:
        now, interval_s = self._timers.get_time(), get_heartbeat_interval_s(self._timeout_s)
        for client in [c for c, failed_at in self._failure_times.items() if now >= failed_at + interval_s]:
            del self._failure_times[client]
            self.request_rows(client)

    def _accepts_failure(self, client: int) -> bool:
        """A client that has already sent rows has a validation dataset again, so its failure is a new one."""
        return client in self._run.accepted_validation_failures and not self._next_rows[client]

    def _check_reply(self, reply: ValidationReply, layout: Layout, row_count: int, max_rows: int) -> str:
        if reply.error:
            return f"{VALIDATION_FAILURE_PREFIX}{reply.error}; see the client's log"
        if reply.layout and not (
            reply.layout.label == layout.label and layout.accepts_validation_layout(reply.layout)
        ):
            return f"its validation samples have {reply.layout}, expected {layout}"
        if row_count + reply.skipped_count > max(0, min(max_rows, reply.total_rows - reply.first_row)):
            return f"its validation reply has {row_count + reply.skipped_count} rows, more than requested"
        activation, label = layout.activation, layout.label
        if (len(reply.activations), len(reply.labels)) != (
            row_count * activation.row_bytes,
            row_count * label.row_bytes,
        ):
            return "its validation samples have the wrong shape"
        if len(reply.sample_keys) not in (0, row_count * KEY_BYTES):
            return f"its validation reply has {len(reply.sample_keys)} bytes of keys for {row_count} rows"
        if not (is_finite(reply.activations, activation) and is_finite(reply.labels, label)):
            return "its validation samples contain NaN or infinity"
        return ""

    def _check_burst(self, client: int, unreadable_count: int) -> Problem | None:
        """The samples that the previous evaluation lacked are no burst, so they cost only one timeout."""
        previous_count = self._run.evaluation.unreadable_samples.get(client, 0) if self._run.evaluation else 0
        new_count = self._unreadable_counts[client] + unreadable_count - previous_count
        if not self.is_required or new_count <= ALLOWED_UNREADABLE_SAMPLES:
            self._timers.outage_start_times.pop(client, None)
            return None
        if self._has_outage_expired(client):
            return None
        return Problem(f"at least {new_count} of its validation samples are unreadable; retrying", True)

    def _check_emptied_set(self, client: int) -> Problem | None:
        """A client may have removed its validation set, so that costs one timeout or one partial result."""
        was_missing = self._run.evaluation and client in self._run.evaluation.missing_clients
        if not (was_missing or self._has_outage_expired(client)):
            return Problem("it has no validation samples, but had some earlier in this run", True)
        self._emptied_clients.add(client)
        return None

    def _has_outage_expired(self, client: int) -> bool:
        return self._timers.measure_outage_s(client) >= self._timeout_s

    def _describe_empty_result(self, result: RecordEvaluation) -> str:
        if not result.sample_count and (clients := self._select_counts(self._skipped_counts, result)):
            return f"all validation samples are skipped; for one client, {self._skip_reasons[min(clients)]}"
        if self.is_required or result.sample_count:
            return ""
        errors = [self._reply_errors[c] for c in result.missing_clients if c in self._reply_errors]
        if errors:
            return f"no client had a valid reply; for one, {errors[0]}"
        is_empty = self._has_any_dataset and not (result.missing_clients or +self._unreadable_counts)
        return "every client's validation dataset is empty" if is_empty else ""

    def _select_counts(self, counts: Counter[int], result: RecordEvaluation) -> dict[int, int]:
        """The count of a client that failed or departed would depend on how far it got."""
        incomplete_clients = set(result.missing_clients) - self._emptied_clients
        return {client: counts[client] for client in sorted((+counts).keys() - incomplete_clients)}

    def _continue_client(self, client: int) -> None:
        if self._next_rows.get(client, 0) >= self._total_rows[client]:
            self._next_rows.pop(client, None)
        self.request_rows(client)


def select_checkpoint(committed: RunState, proposed: RunState, are_equal: bool) -> Checkpoint | None:
    """Return the committed checkpoint to evaluate. While replication is the bottleneck, the states differ."""
    checkpoint = find_unevaluated_checkpoint(committed)
    if are_equal:
        return checkpoint
    is_training = not (committed.is_finished or proposed.is_finished or proposed.has_required_evaluations)
    is_current = checkpoint in proposed.checkpoints and committed.evaluation == proposed.evaluation
    return checkpoint if is_training and is_current else None


def find_unevaluated_checkpoint(run: RunState) -> Checkpoint | None:
    """Return the final state of a finished run, else the newest checkpoint, unless it has an evaluation."""
    is_final = not run.is_stopped if run.settings.is_evaluation else run.is_finished
    if run.epoch is None or run.is_deleted or not (is_final or run.checkpoints):
        return None
    checkpoint = run.latest_checkpoint if is_final else run.checkpoints[-1]
    return checkpoint if run.evaluation is None or run.evaluation.step < checkpoint.step else None
