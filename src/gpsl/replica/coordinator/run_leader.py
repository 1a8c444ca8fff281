"""Drives one run during one term, without I/O.

The run alternates between an inventory round, which opens an epoch, and attempts, which commit its windows.
A new attempt starts only when every proposal has committed, so it starts from the committed state alone. A
pause or a failure discards the attempt and the round. A change of rows revises the attempt (`RowChanges`).
"""

import contextlib
import enum
from collections.abc import Iterator

from gpsl.errors import OLD_RUN_REMEDY, PASS_MISMATCH, SAMPLE_LIST_CHANGED
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.activity import ActivityRecorder
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.epoch.blocks import propose_blocks
from gpsl.replica.coordinator.epoch.opener import EpochOpener
from gpsl.replica.coordinator.evaluation import Evaluation, select_checkpoint
from gpsl.replica.coordinator.membership.admissions import Admissions
from gpsl.replica.coordinator.membership.deferrals import Deferrals
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.timeouts import ClientTimers
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.window import Phase, Window
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.schedule.speed import SpeedMeter
from gpsl.source_code import CODE_MISMATCH
from gpsl.storage.blobs import BlobError
from gpsl.training_hours import TrainingHours

MIN_EVALUATION_INTERVAL_S = 60.0
"""Evaluations share the trainer with training, so checkpoints that come faster than this are passed over."""
CLIENTS_PER_EVALUATION_INTERVAL = 2000
"""More clients lengthen the interval: each takes the trainer 1-3 ms, however small its validation set."""
FIRST_EVALUATION_DELAY_S = 5.0
"""Keeps an evaluation from delaying a new leader's first commit."""
RESTART_MISMATCH = "a sample changed between its forward and its backward pass; the windows are repeated"


class LeaderPhase(enum.Enum):
    IDLE = enum.auto()
    """The run is paused, has ended, is outside its training hours, or waits for an evaluation."""
    COMMITTING = enum.auto()
    """Between two attempts, while proposals are uncommitted."""
    DEFERRAL = enum.auto()
    """No step is left without the deferred clients."""
    INVENTORY = enum.auto()
    """No step is left before the next epoch opens."""
    INITIALIZING = enum.auto()
    """The trainer builds the initial state."""
    READY = enum.auto()
    """An attempt can start."""
    TRAINING = enum.auto()
    """An attempt is open. The next epoch's inventory round may overlap its last windows."""


class RunLeader:
    def __init__(
        self, proposer: Proposer, prepared: trainer.Prepared, environment: Environment, spans: Spans
    ) -> None:
        assert proposer.is_idle and proposer.committed.run and proposer.proposed.run
        self.sessions = Sessions(environment, spans)
        self.pipeline: Pipeline | None = None
        self.evaluation: Evaluation | None = None
        self._proposer = proposer
        self._prepared = prepared
        self._spans = spans
        self._environment = environment
        self._committed = proposer.committed.run
        self._run = run = proposer.proposed.run
        self._next_evaluation_at = environment.get_time() + FIRST_EVALUATION_DELAY_S
        self._ids = proposer.ids
        self._hours = TrainingHours(run.settings.cluster.training_hours, run.settings.cluster.time_zone)
        self.resumes_at = self._hours.find_next_start(environment.get_wall_time())
        """Set outside the training hours."""
        self._accepted_returns = run.accepts_returns
        self.speed_meter = SpeedMeter()
        self.activity = ActivityRecorder(proposer, environment)
        self.changes = RowChanges(run, proposer, self, environment.get_time)
        self.membership = Membership(run, proposer, self.sessions, self.changes, environment.get_time())
        self.arbiter = SessionArbiter(
            self.sessions, environment.get_time, lambda: run.settings.cluster.departure_timeout_s
        )
        self._deferrals = Deferrals(run, self.changes, self.sessions, self.arbiter)
        self.reports = SampleReports(run, self.membership, self.changes, self.arbiter)
        self._admissions = Admissions(proposer, self.sessions, self.arbiter, self.changes, self.membership)
        self.opener = EpochOpener(
            proposer, prepared, environment, self.sessions, self.arbiter, self.membership, self.fail_run
        )
        environment.write_links(run.run_id, 0, b"")  # The gateways open the chain, and cannot create it.
        fingerprint = prepared.definition_digest or prepared.fingerprint
        past_runs = proposer.proposed.past_runs
        broadcast_command(
            environment,
            local.Leadership(
                proposer.term,
                run.run_id,
                run.settings,
                fingerprint,
                run.link_count,
                prepared.task_digest,
                past_runs[-1].run_id if past_runs else b"",
                task_files=prepared.task_files,
            ),
        )

    @property
    def phase(self) -> LeaderPhase:
        run = self._run
        if self.pipeline:
            return LeaderPhase.TRAINING
        if run.is_finished or run.is_paused or run.awaits_evaluation or self.resumes_at:
            return LeaderPhase.IDLE
        if not self._proposer.is_idle:
            return LeaderPhase.COMMITTING
        if self.opener.initialization:
            return LeaderPhase.INITIALIZING
        if run.is_epoch_provisional:
            return LeaderPhase.INVENTORY
        if run.opening or run.get_remaining_samples() >= run.settings.training.batch_size:
            return LeaderPhase.READY
        return LeaderPhase.DEFERRAL if run.deferrals else LeaderPhase.INVENTORY

    def find_awaited_clients(self) -> tuple[set[int], float]:
        """Return the clients that the next commit waits for, and for how long it has."""
        now = self._environment.get_time()
        if evaluation := self._get_blocking_evaluation():
            return evaluation.get_awaited_clients(), now - evaluation.started_at
        if self.pipeline and (window := self.pipeline.get_keyless_window()):
            return {window.key_holder}, now - window.phase_started_at
        if self.pipeline and (window := self.pipeline.get_blocking_window()):
            return window.missing_clients, now - window.phase_started_at
        if (inventory := self.opener.inventory) and not self.pipeline:
            return inventory.get_awaited_clients(), now - inventory.started_at
        clients = self.pipeline.find_overdue_clients() if self.pipeline else self._get_last_deferred_clients()
        timeouts = self.membership.timers.find_timeouts(clients, 0.0).values()
        return clients, max((timeout.elapsed_s for timeout in timeouts), default=0.0)

    def discard_speculation(self) -> None:
        self.pipeline = None
        self.reports.discard_attempt()
        self.discard_round()

    def discard_round(self) -> None:
        self.opener.discard_round()

    @contextlib.contextmanager
    def track_operator_commands(self) -> Iterator[None]:
        """Discard only the work that the commands proposed in this context invalidate."""
        run, pipeline, accepted_count = self._run, self.pipeline, len(self._run.accepted_input_clients)
        cluster = run.settings.cluster
        yield
        inventory = self.opener.inventory
        if run.is_paused or run.is_finished or self.pipeline is not pipeline:
            self.discard_speculation()
            self.membership.timers.restart_progress_timers()  # No client can answer a discarded request.
        elif inventory and inventory.set_candidates(self.membership.get_candidates()):
            self.opener.initialization = None
        if len(run.accepted_input_clients) != accepted_count:
            self._proposer.call_when_committed(self._publish_allocations)
        if run.settings.cluster != cluster:
            self._hours = TrainingHours(run.settings.cluster.training_hours, run.settings.cluster.time_zone)
            self.membership.timers.restart_timers()  # A new timeout may be below the old heartbeat interval.
            if self.reports.errors and run.settings.cluster.max_drop_fraction < cluster.max_drop_fraction:
                self.discard_speculation()  # The drop guard must judge them again.

    def fail_run(self, error: str) -> None:
        """Pause the run with `error`. An operator can resume it after removing the cause."""
        self.discard_speculation()
        if not self._run.is_finished:
            self._proposer.propose(commands.PauseRun(self._run.step_count, error))

    def handle_session_event(self, gateway: int, event: local.SessionEvent) -> None:
        timers = self.membership.timers
        match event:
            case local.ForwardResult():
                if self.pipeline and (window := self.pipeline.add_rows(event)):
                    self._record_reply(window, event.client)
                    if not window.spec.trains_client:
                        self.membership.problems.pop(event.client, None)
            case local.BackwardResult():
                if self.pipeline and (window := self.pipeline.add_gradient(event, gateway)):
                    self._record_reply(window, event.client)
                    self.membership.problems.pop(event.client, None)
                    if event.checksums != window.checksums[event.client]:
                        self.membership.report_problem(event.client, RESTART_MISMATCH, is_outage=True)
                        self.discard_speculation()
            case local.NonFiniteGradients() if (
                self.pipeline and event.training_pass == self.pipeline.training_pass
            ):
                self.fail_run(f"the activation gradients of window {event.window} are not finite")
            case local.Contact():
                for client in event.clients:
                    timers.record_contact(client)
                for client in event.queued_clients:
                    timers.exclude_wait(client, event.interval_s)
                    if self.evaluation and not self.pipeline:
                        self.evaluation.record_transfer(client)
            case local.ClientTraffic():
                self.activity.handle_traffic(event)
            case local.SessionOpened():
                self._open_session(gateway, event)
            case local.SessionRefused():
                timers.record_contact(event.client)
                self.arbiter.record_conflict(event.client)
            case local.SessionClosed():
                self.sessions.close_session(event.client, gateway)
            case local.UnreadableResult() if self.pipeline:
                self.reports.handle_unreadable_samples(self.pipeline, event, self._environment.get_time())
            case local.FromClient():
                self._handle_client_event(event.client, event.event)

    def handle_trainer_reply(self, reply: trainer.TrainerReply) -> None:
        pipeline, initialization = self.pipeline, self.opener.initialization
        attempt = pipeline.training_pass if pipeline else initialization.attempt if initialization else None
        match reply:
            case trainer.WindowTrained() if pipeline and reply.attempt == attempt:
                pipeline.handle_window_trained(reply)
            case trainer.StatePrefix() if pipeline and reply.attempt == attempt:
                self._proposer.replicate_prefix(_build_prefix_id(reply), reply.content, reply.byte_count)
            case trainer.WindowFinished() if pipeline and reply.attempt == attempt:
                if reply.schedule and reply.schedule.abandons_run:
                    self._proposer.propose(plan_successor(self._run, reply.schedule.reason))
                    return
                commit = pipeline.finish_window(reply, self._run.list_planned_steps()[-1])
                self._proposer.propose(
                    commit, [reply.weights, reply.state], prefix_id=_build_prefix_id(reply)
                )
                pipeline.retain_weights(self._run.weights_digests)  # No later window needs others.
                now = self._environment.get_time()
                self.speed_meter.add_window(
                    reply.window, commit.requested_at, now, commit.step_count, reply.step_s
                )
                if self._run.is_paused:  # The later windows opened before the operator set `pause_step`.
                    self.discard_speculation()
            case trainer.GradientOutOfRange() if pipeline and reply.attempt == attempt:
                self.discard_speculation()
                if not self._run.is_finished:
                    self._proposer.propose(commands.RescaleGradients(reply.exponents))
            case trainer.Initialized():
                self.opener.handle_initialized(reply)
            case trainer.StateUnreadable():
                kept_checkpoints = (*self._committed.checkpoints, self._committed.latest_checkpoint)
                if self.evaluation and self.evaluation.checkpoint not in kept_checkpoints:
                    self.evaluation = None  # `keep_checkpoints` has released its state.
                if reply.request_id in (attempt, self.evaluation and self.evaluation.evaluation_id):
                    raise BlobError(reply.detail)  # The replica's restart repairs the blob.
            case trainer.TrainerFailed() if attempt is not None and reply.attempt == attempt:
                if reply.fails_trial and pipeline:  # No schedule affects the initial state.
                    self._proposer.propose(plan_successor(self._run, reply.detail))
                else:
                    self.fail_run(reply.detail)
            case _ if isinstance(reply, trainer.EvaluationReply) and self.evaluation:
                if result := self.evaluation.handle_trainer_reply(reply):
                    if not self.evaluation.is_outdated(result):
                        self._proposer.propose(result)
                    self.evaluation = None
                    if self._run.is_paused or self._run.is_finished:
                        self.discard_speculation()

    def handle_tick(self) -> None:
        now = self._environment.get_time()
        if self._hours.find_next_start(self._environment.get_wall_time()) != self.resumes_at:
            self.changes.submit_change(self._apply_training_hours, is_from_operator=True)
        self.changes.handle_tick()
        evaluation = self._get_blocking_evaluation()
        evaluation_clients = evaluation.get_awaited_clients() if evaluation else set()
        self.changes.seals.update_guarded_loss(self.pipeline, self.membership.timers, evaluation_clients)
        if self.resumes_at:
            self.membership.presence.expect_all_clients()
        windows = self.pipeline.windows.values() if self.pipeline else ()
        is_trainer_busy = any(window.phase in (Phase.TRAINING, Phase.UPDATING) for window in windows)
        self.activity.handle_tick(() if is_trainer_busy else self.find_awaited_clients()[0])
        self._admissions.handle_tick(now)
        self.membership.timers.propose_record(self._proposer, self.membership.presence.offline_clients)
        if self._run.is_finished or self._run.is_paused or self.resumes_at:
            self.speed_meter.discard_round()
            self.membership.timers = ClientTimers(now)
            self.membership.guarded_loss, self.membership.guarded_clients = None, []
            return
        if self.pipeline:
            self.reports.handle_tick(self.pipeline, now)
        operations = (self.pipeline, self.opener.inventory, self._get_blocking_evaluation())
        client_sets = [work.get_awaited_clients() for work in operations if work]
        if self.pipeline and self.reports.awaits_evaluation:  # The windows after it time out no client.
            indices = [
                w.spec.window for w in windows if not self._run.is_evaluation_due(w.spec.completed_steps)
            ]
            client_sets[0] = self.pipeline.get_awaited_clients(indices) if indices else set()
        if self.pipeline and (indices := self.changes.seals.list_repeated_windows(self.pipeline)):
            # Others may await a change of rows.
            client_sets = [self.pipeline.get_awaited_clients(indices), evaluation_clients]
        deferred_clients = self._get_last_deferred_clients()
        is_waiting = (client_sets or deferred_clients) and not self.changes.is_delaying_requests()
        awaited_clients = deferred_clients.union(*client_sets) if is_waiting else None
        self.opener.handle_tick(now, self.membership.check_timeouts(now, awaited_clients))
        if self.pipeline:
            self._deferrals.defer_silent_clients(self.pipeline, self.membership.timers)

    def process_changes(self) -> None:
        """Act on everything that has happened since the last call."""
        if self.pipeline:
            self.pipeline.send_ready_requests()
            self.changes.advance_seals(self.pipeline)
        if self._proposer.is_idle:  # The answers that arrive during one commit share the next entry.
            self.membership.record_holdings()
        self.changes.process_queue()
        self._admissions.admit_clients(self._publish_allocations)
        self._repeat_return_offers()
        self.membership.process_returns(self._handle_return)
        self.reports.process_errors()
        if self.pipeline and self.pipeline.is_complete:
            self.pipeline = None
            self.reports.discard_attempt()
        phase = self.phase
        if phase in (LeaderPhase.READY, LeaderPhase.INVENTORY):
            if problem := self._describe_model_mismatch():
                self.fail_run(problem)
            elif self._run.has_skipped_windows:
                self.fail_run(
                    f"gpsl 0.3.0 has planned steps without a client-side update, so {OLD_RUN_REMEDY}"
                )
            elif self._run.early_stopping and not self._prepared.has_validation:
                self.fail_run("training.early_stopping_metric needs a Task with load_validation_dataset")
            elif phase is LeaderPhase.READY:
                self.pipeline = Pipeline(
                    self._ids,
                    self._committed,
                    self._environment,
                    self.sessions,
                    self._spans,
                    self._prepared,
                )
                self.pipeline.send_ready_requests()
            elif self._run.needs_verdict_in_epoch:
                reason = "the samples ran out before the trial's verdict"
                self._proposer.propose(plan_successor(self._run, reason))
                return
            else:
                self.opener.begin_round()
                self.opener.complete_round()
        if self.pipeline and not self.pipeline.is_boundary:
            propose_blocks(self._proposer, self.pipeline.needs_slots)
        self.activity.set_training(phase is not LeaderPhase.IDLE)
        if not self.resumes_at:
            self._advance_evaluation()

    def _describe_model_mismatch(self) -> str:
        run = self._run
        if run.initialization is None or run.initialization.fingerprint == self._prepared.fingerprint:
            return ""
        problem = "the leader's Task builds a different client model than the one this run started with"
        if run.settings.has_independent_seeds:
            return problem
        return f"{problem}. If the Task is unchanged, gpsl 0.2.0 ordered its layers, and {OLD_RUN_REMEDY}"

    def _apply_training_hours(self) -> None:
        self.resumes_at = self._hours.find_next_start(self._environment.get_wall_time())
        if self.resumes_at:
            self.discard_speculation()
            self.evaluation = None

    def _get_last_deferred_clients(self) -> set[int]:
        return set(self._run.deferrals if self.phase is LeaderPhase.DEFERRAL else ())

    def _repeat_return_offers(self) -> None:
        """A session got no offer if it opened while the run was finished, or its epoch provisional."""
        if self._run.accepts_returns and not self._accepted_returns:
            for client in sorted({*self._run.departures, *self._run.deferrals}):
                self.membership.offer_return(client)
        self._accepted_returns = self._run.accepts_returns

    def _handle_return(self, client: int) -> None:
        if self.evaluation and self.evaluation.is_required:
            self.evaluation.request_rows(client)

    def _publish_allocations(self) -> None:
        if self.pipeline:
            self.pipeline.publish_allocations()

    def _record_reply(self, window: Window, client: int) -> None:
        self.membership.timers.record_progress(client)
        duration_s = self._environment.get_time() - window.phase_started_at
        self.speed_meter.clients.add_reply(window.spec.window, client, window.count_rows(client), duration_s)

    def _get_blocking_evaluation(self) -> Evaluation | None:
        evaluation = self.evaluation
        return evaluation if evaluation and evaluation.is_required and not self._run.is_paused else None

    def _advance_evaluation(self) -> None:
        run, now = self._run, self._environment.get_time()
        if self.evaluation:
            for client, detail in self.evaluation.check_completion().items():
                self.membership.report_problem(client, detail, False)
        elif (
            self._prepared.has_validation
            and (now >= self._next_evaluation_at or run.awaits_evaluation or self.phase is LeaderPhase.IDLE)
            and (checkpoint := select_checkpoint(self._committed, run, self._proposer.is_idle))
        ):
            if problem := self._describe_model_mismatch():  # The clients would misread the weights.
                self._proposer.propose(commands.RecordEvaluation(checkpoint.step, 0, {}, [], [], problem))
                return
            interval_count = max(1, len(run.holdings) / CLIENTS_PER_EVALUATION_INTERVAL)
            self._next_evaluation_at = now + interval_count * MIN_EVALUATION_INTERVAL_S
            self.evaluation = Evaluation(next(self._ids), run, checkpoint, self._environment, self.sessions)

    def _open_session(self, gateway: int, event: local.SessionOpened) -> None:
        client = event.client
        self.membership.timers.record_contact(client)  # A restarted client may be refused at first.
        is_new_process = self.arbiter.is_new_process(client, event.process_id)
        if not self.arbiter.admit_session(client, gateway, event.process_id, event.refusal_age_s):
            return
        if self.membership.problems.get(client, "").startswith(CODE_MISMATCH):
            del self.membership.problems[client]
        has_new_key = self.sessions.record_masking_key(client, event.masking_key)
        if has_new_key and self._has_masks_in_flight(client):
            self.discard_speculation()
        self.changes.send_withdrawal(client)
        self.membership.presence.handle_session_opened(client)
        # A client reconnects after each refusal, and so might never finish a slow inventory.
        needs_inventory = self.opener.inventory and client in self.opener.inventory.missing_clients
        if not (needs_inventory and self.membership.may_refuse_return(client)):
            self.membership.offer_return(client)
        self._admissions.handle_session_opened(client)
        if self.pipeline:
            self.pipeline.requests.repeat_requests(client)
            self.changes.seals.repeat_requests(client, self.pipeline)
        if self.opener.inventory:
            if is_new_process:
                self.opener.inventory.discard_inventory(client)
            self.opener.inventory.handle_session_opened(client)
        if self.evaluation:
            self.evaluation.request_rows(client)

    def _has_masks_in_flight(self, client: int) -> bool:
        """Return whether an incomplete gradient sum depends on the masking key of `client`."""
        windows = self.pipeline.windows.values() if self.pipeline else ()
        return any(
            w.phase is Phase.BACKWARD
            and (client in w.assignments if w.missing_clients else client == w.key_holder and not w.sum_key)
            for w in windows
        )

    def _handle_client_event(self, client: int, event: wire.ClientEvent) -> None:
        match event:
            case wire.Inventory():
                self._admissions.add_inventory(client, event)
                if self.opener.inventory and self.opener.inventory.add_inventory(client, event):
                    if client not in self.arbiter.get_conflicting_clients():
                        self.membership.report_sample_count(client, event.sample_count)
                    self.membership.presence.offline_clients.discard(client)
                    if self.membership.may_refuse_return(client):
                        self.membership.offer_return(client)
                    self.membership.timers.record_progress(client)
                elif self.opener.inventory and event.request_id < self.opener.inventory.request_id:
                    self.membership.timers.record_progress(client)  # Its load for this round begins only now.
            case wire.SumKey():
                if self.changes.seals.add_key(client, event, self.pipeline):
                    self.membership.timers.record_progress(client)
            case wire.InputOutlier() if self.pipeline:
                self.reports.handle_input_outlier(self.pipeline, client, event, self._environment.get_time())
            case wire.Leave():
                if event.reason == "sample_list_changed" and self.arbiter.exclude_process(client):
                    return
                inventory = self.opener.inventory
                if event.reason == "announced" and inventory and client in inventory.inventories:
                    self.discard_round()
                if event.reason == "announced" and self.pipeline and self.changes.repeats_sealed_windows:
                    self.pipeline.requests.repeat_requests(client)  # It has discarded them.
                self.membership.handle_leave(client, event)
            case wire.DatasetLoaded():
                timeout_s = self._run.settings.cluster.departure_timeout_s
                self.membership.timers.record_load(client, event.duration_s, timeout_s)
            case wire.ReturnRequest():
                if event.blocked_s >= self._run.settings.cluster.departure_timeout_s:
                    self.membership.blocked_clients.add(client)
                self.membership.request_return(client)
            case wire.Problem() if event.detail == SAMPLE_LIST_CHANGED and client in self._run.deferrals:
                self._handle_client_event(client, wire.Leave("sample_list_changed"))
            case wire.Problem():
                self.membership.report_problem(client, event.detail, event.is_outage)
                self.membership.timers.record_problem(client)
                if event.detail.startswith(PASS_MISMATCH) and self.reports.allow_new_attempt(client):
                    self.discard_speculation()
            case wire.ValidationReply() if self.evaluation and self.evaluation.expects_reply(client, event):
                if problem := self.evaluation.handle_client_reply(client, event):
                    self.membership.report_problem(client, problem.detail, problem.is_outage)
                if self.evaluation.is_required and not event.error and (problem is None or problem.is_outage):
                    self.membership.timers.record_progress(client)


def _build_prefix_id(reply: trainer.StatePrefix | trainer.WindowFinished) -> bytes:
    return b"%d/%d" % (reply.attempt, reply.window)
