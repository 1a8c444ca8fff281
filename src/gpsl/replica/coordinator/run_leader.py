"""Drives one run during one term, without I/O.

The run alternates between an inventory round, which opens an epoch, and attempts, which commit its windows.
A new attempt starts only when every proposal has committed, so it starts from the committed state alone. A
pause or a failure discards the attempt and the round. A change of rows revises the attempt (`RowChanges`).
"""

import contextlib
import enum
from collections.abc import Iterable, Iterator

from msgspec.structs import replace

from gpsl.errors import OBSOLETE_RUN_ERROR, OLD_RUN_HINT
from gpsl.ledger import commands
from gpsl.replica.coordinator.abandonment import plan_successor
from gpsl.replica.coordinator.activity import ActivityRecorder
from gpsl.replica.coordinator.background_proposals import BackgroundProposals
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.epoch.blocks import propose_blocks
from gpsl.replica.coordinator.epoch.opener import EpochOpener
from gpsl.replica.coordinator.evaluation import Evaluation, find_unevaluated_checkpoint, select_checkpoint
from gpsl.replica.coordinator.membership.admissions import Admissions
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.membership.gateway_updates import MembershipFeed
from gpsl.replica.coordinator.membership.sample_reports import SampleReports
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.copier import RowCopier
from gpsl.replica.coordinator.prefetch.lead_meter import LeadMeter
from gpsl.replica.coordinator.prefetch.lookahead import Lookahead
from gpsl.replica.coordinator.prefetch.prefetcher import Prefetcher
from gpsl.replica.coordinator.prefetch.rechecks import Rechecks
from gpsl.replica.coordinator.prefetch.store import RowStore, TransferEvent
from gpsl.replica.coordinator.prefetch.validation_streams import ValidationReader
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.grouped_pipeline import GroupedPipeline
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.replica.coordinator.step.spans import Spans
from gpsl.replica.coordinator.step.window_state import (
    TRAINER_STATES,
)
from gpsl.replica.messages import gateway_messages as local
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.replica.messages.store_messages import PlaintextRead
from gpsl.schedule.commit_timing import CommitTimer
from gpsl.schedule.speed import SpeedMeter
from gpsl.training_hours import TrainingHours

MIN_EVALUATION_INTERVAL_S = 60.0
"""Evaluations share the trainer with training, so checkpoints that come faster than this are passed over."""
CLIENTS_PER_EVALUATION_INTERVAL = 2000
"""More clients lengthen the interval: each takes the trainer 1-3 ms, however small its validation set."""
FIRST_EVALUATION_DELAY_S = 5.0
"""Keeps an evaluation from delaying a new leader's first commit."""


class LeaderPhase(enum.Enum):
    IDLE = enum.auto()
    """The run is paused, has ended, is outside its training hours, or waits for an evaluation."""
    COMMITTING = enum.auto()
    """Between two attempts, while proposals are uncommitted."""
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
        self,
        proposer: Proposer,
        prepared: trainer.Prepared,
        environment: Environment,
        spans: Spans,
        store: RowStore,
        copier: RowCopier,
    ) -> None:
        assert proposer.is_idle and proposer.committed.run and proposer.proposed.run
        self.sessions = Sessions(environment, spans)
        self.pipeline: Pipeline | None = None
        self.evaluation: Evaluation | None = None
        self.proposer = proposer
        self._prepared = prepared
        self._spans = spans
        self.environment = environment
        self.committed_run = proposer.committed.run
        self.run = run = proposer.proposed.run
        """The run with every proposed entry applied."""
        self._next_evaluation_at = environment.get_time() + FIRST_EVALUATION_DELAY_S
        self._ids = proposer.ids
        self._hours = TrainingHours(run.settings.cluster.training_hours, run.settings.cluster.time_zone)
        self.resumes_at = self._hours.find_next_start(environment.get_wall_time())
        """Set outside the training hours."""
        self.unreachable_clients: set[int] = set()
        """Those whose hours never overlap with the run's."""
        self.suspended_losses: list[GuardedLoss] = []
        """The holds that the end of the hours has interrupted. The operator may still accept them."""
        self._accepted_returns = run.accepts_returns
        self.speed_meter = SpeedMeter()
        self._commit_timer = CommitTimer()
        self.changes = RowChanges(run, proposer, self, environment.get_time)
        self.membership = Membership(run, proposer, self.sessions, self.changes, environment.get_time())
        self.arbiter = SessionArbiter(
            self.sessions, environment.get_time, lambda: run.settings.cluster.departure_timeout_s
        )
        self.reports = SampleReports(run, self.membership, self.changes, self.arbiter)
        weight_bytes = prepared.unaveraged_weight_bytes or prepared.sizes.client_weight_bytes
        self.prefetcher = Prefetcher(self, store, copier, weight_bytes)
        self.rechecks = Rechecks(self, proposer, self.changes, self.prefetcher, environment.get_time())
        self.lead_meter = LeadMeter(self.committed_run, self.prefetcher)
        self.activity = ActivityRecorder(proposer, environment, self.lead_meter.take_summary)
        self.admissions = Admissions(proposer, self.sessions, self.arbiter, self.changes, self.membership)
        self.opener = EpochOpener(
            proposer, prepared, environment, self.sessions, self.arbiter, self.membership, self.fail_run
        )
        self.background = BackgroundProposals(lambda: self.phase is LeaderPhase.COMMITTING)
        self.lookahead = Lookahead(
            proposer,
            self.prefetcher,
            self.opener.recorder,
            self.sessions,
            environment,
            prepared.has_validation,
        )
        self._validation_reader = ValidationReader(run, store, copier, environment)
        environment.write_links(run.run_id, 0, b"")  # The gateways open the chain, and cannot create it.
        fingerprint = prepared.definition_digest or prepared.fingerprint
        self.membership_feed = MembershipFeed()
        assert proposer.committed.run
        broadcast_command(
            environment,
            local.Leadership(
                proposer.term,
                run.run_id,
                run.settings,
                fingerprint,
                run.link_count,
                prepared.task_digest,
                proposer.committed.get_previous_run_id(),
                task_files=prepared.task_files,
                data_files=prepared.client_data_files,
                chain_leaves=run.chain_leaves,
                membership=self.membership_feed.take_update(proposer.committed.run),
                last_training_run_ids=proposer.committed.find_last_training_runs(),
            ),
        )

    @property
    def phase(self) -> LeaderPhase:
        run = self.run
        if self.pipeline:
            return LeaderPhase.TRAINING
        if run.is_finished or run.is_paused or run.awaits_evaluation or self.resumes_at:
            return LeaderPhase.IDLE
        if not self.proposer.is_idle:
            return LeaderPhase.COMMITTING
        if self.opener.initialization:
            return LeaderPhase.INITIALIZING
        if run.is_epoch_provisional:
            return LeaderPhase.INVENTORY
        if run.pending_epoch or run.get_remaining_samples() >= run.settings.training.batch_size:
            return LeaderPhase.READY
        return LeaderPhase.INVENTORY

    def find_awaited_clients(self) -> tuple[set[int], float]:
        """Return the clients that the next commit waits for, and for how long it has."""
        now = self.environment.get_time()
        if evaluation := self._get_blocking_evaluation():
            return evaluation.get_blocking_clients()
        if self.pipeline and (window := self.pipeline.get_window_awaiting_key()):
            return {window.key_holder}, now - window.phase_started_at
        if self.pipeline and (window := self.pipeline.get_blocking_window()):
            return window.missing_clients - self.prefetcher.fetched_clients, now - window.phase_started_at
        if (inventory := self.opener.inventory) and not self.pipeline:
            return inventory.get_awaited_clients(), now - inventory.started_at
        return set(), 0.0

    def discard_speculation(self) -> None:
        self.pipeline = None
        self.reports.discard_attempt()
        self.opener.discard_round()

    def discard_round(self, changed_clients: Iterable[int]) -> None:
        """The next round asks `changed_clients` again, even if their requests stay the same."""
        self.opener.discard_round()
        for client in changed_clients:
            self.opener.requests.discard_answer(client)

    @contextlib.contextmanager
    def track_operator_commands(self) -> Iterator[None]:
        """Discard only the work that the commands proposed in this context invalidate."""
        run, pipeline, accepted_count = self.run, self.pipeline, len(self.run.accepted_input_clients)
        cluster = run.settings.cluster
        yield
        inventory = self.opener.inventory
        if run.is_paused or run.is_finished or self.pipeline is not pipeline:
            self.discard_speculation()
            if run.is_paused:
                self.membership.pause_timeouts(self.environment.get_time())
            else:
                self.membership.timers.restart_progress_timers()  # No client can answer a discarded request.
        elif inventory and inventory.set_candidates(self.membership.get_candidates()):
            self.opener.initialization = None
        if run.is_paused:
            self.opener.requests.discard_all()  # Clients may correct their data during the pause.
        if run.is_deleted or (run.is_stopped and run.settings.is_evaluation):
            self.evaluation = None
        if len(run.accepted_input_clients) != accepted_count:
            self.proposer.call_when_committed(self._publish_allocations)
        if run.settings.cluster != cluster:
            self._hours = TrainingHours(run.settings.cluster.training_hours, run.settings.cluster.time_zone)
            self.membership.timers.restart_timers()  # A new timeout may be below the old heartbeat interval.
            if self.reports.errors and run.settings.cluster.max_drop_fraction < cluster.max_drop_fraction:
                self.discard_speculation()  # The drop guard must judge them again.

    def fail_run(self, error: str) -> None:
        """Pause the run with `error`. An operator can resume it after removing the cause."""
        self.discard_speculation()
        self.opener.requests.discard_all()
        if not self.run.is_finished:
            self.proposer.propose(commands.PauseRun(self.run.step_count, error))

    def handle_transfer_event(self, client: int, event: TransferEvent) -> None:
        self.prefetcher.handle_transfer_event(client, event)
        self.background.submit_action(lambda: self.lookahead.handle_transfer_event(client))

    def handle_stored_reply(self, event: PlaintextRead) -> None:
        if (result := self._validation_reader.take_reply(event)) and self.evaluation:
            self.evaluation.handle_stored_reply(*result)

    def handle_tick(self) -> None:
        now = self.environment.get_time()
        if self._hours.find_next_start(self.environment.get_wall_time()) != self.resumes_at:
            self.changes.submit_change(self._apply_training_hours, is_from_operator=True)
        self.changes.handle_tick()
        if self.evaluation:
            self.evaluation.handle_tick(
                set(self.membership.timers.suspended_clients) - self.unreachable_clients
            )
        evaluation = self._get_blocking_evaluation()
        evaluation_clients = evaluation.get_awaited_clients() if evaluation else set()
        self.changes.seals.update_guarded_loss(self.pipeline, self.membership.timers, evaluation_clients)
        if self.resumes_at:
            self.membership.suspend_timeouts(now)
        windows = self.pipeline.windows.values() if self.pipeline else ()
        is_trainer_busy = any(window.state in TRAINER_STATES for window in windows)
        self.activity.handle_tick(
            () if is_trainer_busy or self.run.is_finished else self.find_awaited_clients()[0]
        )
        self.admissions.handle_tick(now)
        self.rechecks.handle_tick(now)
        self.lead_meter.handle_tick(now)
        self.membership.timers.propose_record(
            self.proposer,
            self.membership.presence.offline_clients,
            self.reports.list_outages(),
            self.membership.guarded_clients if self.resumes_at else (),
            self.membership.blocked_clients,
        )
        if self.run.is_finished:
            self.membership.reset_timeouts(now)
        elif self.run.is_paused:
            self.membership.pause_timeouts(now)
        if self.run.is_finished or self.run.is_paused or self.resumes_at:
            self.speed_meter.discard_round()
            return
        if self.pipeline:
            for client, needs_read in self.reports.handle_tick(self.pipeline, now).items():
                self.prefetcher.retry_unreadable_rows(client, needs_read)
        self.prefetcher.handle_tick()
        self.lookahead.handle_tick(now)
        operations = (self.pipeline, self.opener.inventory, self._get_blocking_evaluation())
        client_sets = [work.get_awaited_clients() for work in operations if work]
        if self.pipeline and self.reports.awaits_evaluation:  # The windows after it time out no client.
            indices = [
                w.spec.window for w in windows if not self.run.is_evaluation_due(w.spec.completed_steps)
            ]
            client_sets[0] = self.pipeline.get_awaited_clients(indices) if indices else set()
        if self.pipeline and self.prefetcher.is_active and self.run.settings.training.max_prefetch_bytes:
            client_sets[0] &= self.pipeline.get_awaited_clients(self.pipeline.list_unfinished_windows()[:1])
        if self.pipeline and (indices := self.changes.seals.list_repeated_windows(self.pipeline)):
            # Others may await a change of rows.
            client_sets = [self.pipeline.get_awaited_clients(indices), evaluation_clients]
        is_waiting = client_sets and not self.changes.is_delaying_requests()
        awaited_clients = set[int]().union(*client_sets) if is_waiting else None
        owes_rows = self.lookahead.owes_data if self.prefetcher.is_active else None
        self.opener.handle_tick(now, self.membership.check_timeouts(now, awaited_clients, owes_rows))

    def process_changes(self) -> None:
        """Act on everything that has happened since the last call."""
        self._propose_group()
        if self.pipeline:
            self.prefetcher.check_losses()
            self.pipeline.send_ready_requests()
            self.changes.advance_seals(self.pipeline)
        if self.proposer.is_idle:  # The answers that arrive during one commit share the next entry.
            self.membership.record_max_sample_counts()
        self.changes.process_queue()
        self.admissions.admit_clients(self._publish_allocations)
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
            elif self.run.deferrals:
                name = self.proposer.proposed.clients[min(self.run.deferrals)].name
                self.fail_run(
                    f"unless `gpsl clients drop` removes the deferred client {name!r}, {OLD_RUN_HINT}"
                )
            elif self.run.has_required_evaluations and not self._prepared.has_validation:
                cause = "training.early_stopping_metric" if self.run.early_stopping else "`gpsl evaluate`"
                self.fail_run(f"{cause} needs a Task with load_validation_dataset")
            elif phase is LeaderPhase.READY:
                self.pipeline = self._begin_attempt()
                self.pipeline.send_ready_requests()
            elif self.run.needs_verdict_in_epoch:
                reason = "the samples ran out before the trial's verdict"
                self.proposer.propose(plan_successor(self.run, reason))
                return
            else:
                self.opener.begin_round()
                self.opener.complete_round()
        if self.pipeline and not self.pipeline.is_boundary:
            propose_blocks(self.proposer, self.pipeline.needs_slots)
        is_idle = self.run.is_finished or self.run.is_paused or self.resumes_at
        self.prefetcher.process_changes(not (is_idle or self.run.settings.is_evaluation))
        self.background.run_actions()
        self.rechecks.report_last_step()
        self.activity.set_training(phase is not LeaderPhase.IDLE)
        if not self.resumes_at:
            self._advance_evaluation()
        elif self.run.is_stopped:
            self._release_queue()

    def propose_commit(
        self, commit: commands.CommitWindow, state: trainer.WindowFinished | trainer.StateSaved, step_s: float
    ) -> None:
        commit = replace(commit, evaluated_step=self.evaluation.checkpoint.step if self.evaluation else 0)
        self.proposer.propose(commit, [*state.state_parts, state.weights, state.state])
        now = self.environment.get_time()
        self.speed_meter.add_window(commit.window, commit.requested_at, now, commit.step_count, step_s)
        if self.run.is_paused:  # The later windows opened before the operator set `pause_step`.
            self.discard_speculation()

    def _begin_attempt(self) -> Pipeline:
        run = self.committed_run
        arguments = self._ids, run, self.environment, self.sessions, self._spans, self._prepared
        return (
            GroupedPipeline(*arguments, self._commit_timer)
            if run.has_grouped_commits
            else Pipeline(*arguments)
        )

    def _propose_group(self) -> None:
        if isinstance(pipeline := self.pipeline, GroupedPipeline) and (
            group := pipeline.finish_group(self.run)
        ):
            self.propose_commit(*group, self._commit_timer.step_s or 0.0)
            self.proposer.call_when_committed(pipeline.handle_group_commit)

    def _describe_model_mismatch(self) -> str:
        run = self.run
        if run.is_obsolete:
            return OBSOLETE_RUN_ERROR
        if run.initialization is None or run.initialization.fingerprint == self._prepared.fingerprint:
            return ""
        return "the leader's Task builds a different client model than the one this run started with"

    def _apply_training_hours(self) -> None:
        self.resumes_at = self._hours.find_next_start(self.environment.get_wall_time())
        losses = filter(None, (self.opener.guarded_loss, *self.reports.get_guarded_losses()))
        self.suspended_losses += [loss for loss in losses if not loss.sealed_attempt]
        if self.resumes_at:
            self.discard_speculation()
        else:
            self.suspended_losses = []
        if self.evaluation:
            self.evaluation.set_suspended(bool(self.resumes_at))

    def _repeat_return_offers(self) -> None:
        """A session got no offer if it opened while the run was finished, or its epoch provisional."""
        if self.run.accepts_returns and not self._accepted_returns:
            for client in sorted(self.run.departures):
                self.membership.offer_return(client)
        self._accepted_returns = self.run.accepts_returns

    def _handle_return(self, client: int) -> None:
        if self.evaluation and self.evaluation.is_required:
            self.evaluation.request_rows(client)

    def _publish_allocations(self) -> None:
        if self.pipeline:
            self.pipeline.publish_allocations()

    def _get_blocking_evaluation(self) -> Evaluation | None:
        """The final evaluation holds the queue, and a required one the run."""
        run, evaluation = self.run, None if self.resumes_at else self.evaluation
        return (
            evaluation
            if evaluation and (run.is_finished or (evaluation.is_required and not run.is_paused))
            else None
        )

    def _release_queue(self) -> None:
        """Outside its hours, a stopped run gives up its evaluation once the next run may train."""
        queued_runs = self.proposer.proposed.queued_runs
        if not (queued_runs and self._prepared.has_validation and self.proposer.is_idle):
            return
        cluster, now = queued_runs[0].settings.cluster, self.environment.get_wall_time()
        if (checkpoint := find_unevaluated_checkpoint(self.run)) and not TrainingHours(
            cluster.training_hours, cluster.time_zone
        ).find_next_start(now):
            self.evaluation = None
            error = "the run was stopped, and the next one was due outside this run's training_hours"
            self.proposer.propose(commands.RecordEvaluation(checkpoint.step, 0, {}, [], [], error))

    def _advance_evaluation(self) -> None:
        run, now = self.run, self.environment.get_time()
        if self.evaluation:
            for client, detail in self.evaluation.check_completion().items():
                self.membership.report_problem(client, detail, False)
        elif (
            self._prepared.has_validation
            and (now >= self._next_evaluation_at or run.awaits_evaluation or self.phase is LeaderPhase.IDLE)
            and (checkpoint := select_checkpoint(self.committed_run, run, self.proposer.is_idle))
        ):
            if problem := self._describe_model_mismatch():  # The clients would misread the weights.
                self.proposer.propose(commands.RecordEvaluation(checkpoint.step, 0, {}, [], [], problem))
                return
            interval_count = max(1, len(run.max_sample_counts) / CLIENTS_PER_EVALUATION_INTERVAL)
            self._next_evaluation_at = now + interval_count * MIN_EVALUATION_INTERVAL_S
            self.evaluation = Evaluation(
                next(self._ids),
                run,
                checkpoint,
                self.environment,
                self.sessions,
                self._validation_reader,
                self.proposer.proposed.allows_row_storage,
                lambda client: not self.proposer.proposed.clients[client].serials,
            )
