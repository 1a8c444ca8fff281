"""Drives one run during one term, without I/O.

The run alternates between an inventory round, which opens an epoch, and attempts, which commit its windows.
A new attempt starts only when every proposal has committed, so it starts from the committed state alone. A
change of membership or an operator's command discards the attempt and the round. Unreadable samples are
collected, and dropped together once the windows before them are done.
"""

import enum

from gpsl.coordinator.blocks import propose_blocks
from gpsl.coordinator.environment import Environment, broadcast_command
from gpsl.coordinator.epoch_opener import EpochOpener
from gpsl.coordinator.evaluation import Evaluation, find_unevaluated_checkpoint
from gpsl.coordinator.membership import Membership
from gpsl.coordinator.pipeline import Pipeline
from gpsl.coordinator.proposer import Proposer, digest_blob
from gpsl.coordinator.sessions import Sessions
from gpsl.coordinator.timeouts import ClientTimers
from gpsl.coordinator.window import Phase
from gpsl.ledger import commands
from gpsl.ledger.layout import is_finite
from gpsl.protocol import client_messages as wire
from gpsl.protocol import gateway_messages as local
from gpsl.protocol import trainer_messages as trainer

MIN_EVALUATION_INTERVAL_S = 60.0
"""Evaluations share the trainer with training, so checkpoints that come faster than this are passed over."""
FIRST_EVALUATION_DELAY_S = 5.0
"""Keeps an evaluation from delaying a new leader's first commit."""


class LeaderPhase(enum.Enum):
    IDLE = enum.auto()
    """The run is paused or has ended."""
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
    def __init__(self, proposer: Proposer, prepared: trainer.Prepared, environment: Environment) -> None:
        assert proposer.is_idle and proposer.committed.run and proposer.proposed.run
        self.sessions = Sessions(environment)
        self.pipeline: Pipeline | None = None
        self.evaluation: Evaluation | None = None
        self._proposer = proposer
        self._prepared = prepared
        self._environment = environment
        self._committed = proposer.committed.run
        self._run = run = proposer.proposed.run
        self._next_evaluation_at = environment.get_time() + FIRST_EVALUATION_DELAY_S
        self._ids = proposer.ids
        self._sample_errors: dict[tuple[int, int], str] = {}
        """The unreadable samples that this attempt has found, by client and position."""
        self.membership = Membership(
            run, proposer, self.sessions, self.discard_speculation, environment.get_time()
        )
        self.opener = EpochOpener(
            proposer, prepared, environment, self.sessions, self.membership, self.fail_run
        )
        environment.write_links(run.run_id, 0, b"")  # The gateways open the chain, and cannot create it.
        fingerprint = run.initialization.fingerprint if run.initialization else prepared.fingerprint
        broadcast_command(
            environment,
            local.Leadership(proposer.term, run.run_id, run.settings, fingerprint, run.link_count),
        )

    @property
    def phase(self) -> LeaderPhase:
        run = self._run
        if self.pipeline:
            return LeaderPhase.TRAINING
        if run.is_finished or run.is_paused:
            return LeaderPhase.IDLE
        if not self._proposer.is_idle:
            return LeaderPhase.COMMITTING
        if self.opener.initialization:
            return LeaderPhase.INITIALIZING
        if run.opening or run.get_remaining_samples() >= run.settings.training.batch_size:
            return LeaderPhase.READY
        return LeaderPhase.INVENTORY

    def discard_speculation(self) -> None:
        self.pipeline = None
        self._sample_errors = {}
        self.opener.discard_round()

    def fail_run(self, error: str) -> None:
        """Pause the run with `error`. An operator can resume it after removing the cause."""
        self.discard_speculation()
        if not self._run.is_finished:
            self._proposer.propose(commands.PauseRun(self._run.step_count, error))

    def handle_session_event(self, gateway: int, event: local.SessionEvent) -> None:
        timers = self.membership.timers
        match event:
            case local.ForwardResult():
                window = self.pipeline and self.pipeline.get_window(event.attempt, event.window)
                if window and window.add_reply(Phase.FORWARD, event.client, event.activations, event.labels):
                    timers.record_progress(event.client)
                    if not window.spec.trains_client:
                        self.membership.problems.pop(event.client, None)
            case local.BackwardResult():
                window = self.pipeline and self.pipeline.get_window(event.attempt, event.window)
                if window and window.add_reply(Phase.BACKWARD, event.client, event.gradient):
                    timers.record_progress(event.client)
                    self.membership.problems.pop(event.client, None)
            case local.Contact():
                for client in event.clients:
                    timers.record_contact(client)
            case local.SessionOpened():
                if self.sessions.record_certificate(event.client, event.certificate) and self.pipeline:
                    self.discard_speculation()
                self._open_session(gateway, event.client)
            case local.SessionClosed():
                self.sessions.close_session(event.client, gateway)
            case local.UnreadableResult():
                self._handle_unreadable_samples(event)
            case local.FromClient():
                self._handle_client_event(event.client, event.event)

    def handle_trainer_reply(self, reply: trainer.TrainerReply) -> None:
        pipeline = self.pipeline
        match reply:
            case trainer.WindowTrained() if pipeline and reply.attempt == pipeline.attempt:
                assert self._run.initialization
                if is_finite(
                    reply.activation_gradients, self._run.initialization.layout.activation_gradient.dtype
                ):
                    pipeline.handle_window_trained(reply)
                else:
                    self.fail_run(f"the activation gradients of window {reply.window} are not finite")
            case trainer.WindowFinished() if pipeline and reply.attempt == pipeline.attempt:
                weights, state = digest_blob(reply.weights), digest_blob(reply.state)
                self._proposer.propose(pipeline.finish_window(reply, weights[0], state[0]), [weights, state])
                pipeline.retain_weights([*self._committed.weights_digests, *self._run.weights_digests])
            case trainer.GradientOutOfRange() if pipeline and reply.attempt == pipeline.attempt:
                self.discard_speculation()
                if not self._run.is_finished:
                    self._proposer.propose(commands.RescaleGradients(reply.exponents))
            case trainer.Initialized():
                self.opener.handle_initialized(reply)
            case trainer.TrainerFailed():
                work = pipeline or self.opener.initialization
                if work and reply.attempt == work.attempt:
                    self.fail_run(reply.detail)
            case _ if isinstance(reply, trainer.EvaluationReply) and self.evaluation:
                if result := self.evaluation.handle_trainer_reply(reply):
                    self.evaluation = None
                    self._proposer.propose(result)

    def handle_tick(self) -> None:
        now = self._environment.get_time()
        if self._run.is_finished or self._run.is_paused:
            self.membership.timers = ClientTimers(now)
            self.membership.guard_reason = ""
            return
        awaited_clients, inventory = None, self.opener.inventory
        if self.pipeline or inventory:
            awaited_clients = self.pipeline.get_awaited_clients() if self.pipeline else set()
            awaited_clients |= inventory.get_awaited_clients() if inventory else set()
        self.opener.handle_tick(now, self.membership.check_timeouts(now, awaited_clients))

    def process_changes(self) -> None:
        """Act on everything that has happened since the last call."""
        if self.pipeline:
            self.pipeline.send_ready_requests()
            if self.pipeline.is_invalidated:
                self.membership.drop_samples(self._sample_errors)
            elif self.pipeline.is_complete:
                self.pipeline = None
        phase, initialization = self.phase, self._run.initialization
        if phase in (LeaderPhase.READY, LeaderPhase.INVENTORY):
            if initialization and initialization.fingerprint != self._prepared.fingerprint:
                self.fail_run(
                    "the leader's Task builds a different client model than the one this run started with"
                )
            elif phase is LeaderPhase.READY:
                self.pipeline = Pipeline(
                    next(self._ids),
                    self._committed,
                    self._environment,
                    self.sessions,
                    self._prepared.gradient_sizes,
                )
                self.pipeline.send_ready_requests()
            else:
                self.opener.begin_round(None)
                self.opener.complete_round()
        if self.pipeline and not self.pipeline.is_boundary:
            propose_blocks(self._proposer, self.pipeline.needs_slots)
            if self.pipeline.remaining_samples < self._run.settings.training.batch_size:
                self.opener.begin_round(self.pipeline)
        self._advance_evaluation()

    def _advance_evaluation(self) -> None:
        run, now = self._committed, self._environment.get_time()
        if self.evaluation:
            self.evaluation.check_completion()
        elif (
            self._prepared.has_validation
            and self._proposer.is_idle
            and (
                now >= self._next_evaluation_at or (not self.pipeline and (run.is_paused or run.is_finished))
            )
            and (checkpoint := find_unevaluated_checkpoint(run))
        ):
            self._next_evaluation_at = now + MIN_EVALUATION_INTERVAL_S
            self.evaluation = Evaluation(next(self._ids), run, checkpoint, self._environment, self.sessions)

    def _open_session(self, gateway: int, client: int) -> None:
        self.sessions.open_session(client, gateway)
        self.membership.timers.record_contact(client)
        self.membership.offer_return(client)
        if self.pipeline:
            self.pipeline.handle_session_opened(client)
        if self.opener.inventory:
            self.opener.inventory.handle_session_opened(client)
        if self.evaluation:
            self.evaluation.request_rows(client)

    def _handle_unreadable_samples(self, event: local.UnreadableResult) -> None:
        window = self.pipeline and self.pipeline.get_window(event.attempt, event.window)
        if not (self.pipeline and window) or event.client not in window or window.phase is Phase.UPDATING:
            return
        positions = window.get_positions(event.client)
        head_allocation = self._run.opening.allocations[event.client] if self._run.opening else None
        tail_count = len(positions) - (head_allocation.head_count if head_allocation else 0)
        errors = {(event.client, positions[row]): event.detail for row in event.rows if row < tail_count}
        if not errors:
            self.membership.void_opening(event.client, event.detail)
            return
        if event.client in window.missing_clients:
            self.membership.timers.record_progress(event.client)
        self._sample_errors |= errors
        self.pipeline.invalidate_window(window, event.client)

    def _handle_client_event(self, client: int, event: wire.ClientEvent) -> None:
        match event:
            case wire.Inventory():
                if self.opener.inventory and self.opener.inventory.add_inventory(client, event):
                    self.membership.timers.record_progress(client)
            case wire.Leave():
                inventory = self.opener.inventory
                has_inventory = inventory is not None and client in inventory.inventories
                self.membership.handle_leave(client, event, has_inventory)
            case wire.ReturnRequest():
                self.membership.readmit_client(client)
            case wire.Problem():
                self.membership.report_problem(client, event.detail)
            case wire.ValidationReply():
                if self.evaluation and (problem := self.evaluation.handle_client_reply(client, event)):
                    self.membership.report_problem(client, problem)
