"""Drives one run during one term, without I/O.

The run alternates between an inventory round, which opens an epoch, and attempts, which commit its windows.
A new attempt starts only when every proposal has committed, so it starts from the committed state alone. A
change of membership or an operator's command discards the attempt and the round. Unreadable samples are
collected, and dropped together once the windows before them are done.
"""

from typing import NamedTuple

import numpy as np

from gpsl.coordinator.environment import Environment, broadcast_command
from gpsl.coordinator.evaluation import Evaluation, find_unevaluated_checkpoint
from gpsl.coordinator.inventory import InventoryRound
from gpsl.coordinator.membership import Membership
from gpsl.coordinator.pipeline import Pipeline
from gpsl.coordinator.proposer import Proposer, digest_blob
from gpsl.coordinator.sessions import Sessions
from gpsl.coordinator.timeouts import ClientTimers
from gpsl.coordinator.tuning import TensorSizes, choose_pipeline_settings
from gpsl.coordinator.window import Phase
from gpsl.errors import ConfigurationError
from gpsl.ledger import commands
from gpsl.ledger.layout import Layout, is_finite
from gpsl.protocol import client_messages as wire
from gpsl.protocol import gateway_messages as local
from gpsl.protocol import trainer_messages as trainer
from gpsl.sampling.draws import draw_block
from gpsl.settings import PipelineSettings

MIN_EVALUATION_INTERVAL_S = 60.0
"""Evaluations share the trainer with training, so checkpoints that come faster than this are passed over."""
FIRST_EVALUATION_DELAY_S = 5.0
"""Keeps an evaluation from delaying a new leader's first commit."""


class _PendingInitialization(NamedTuple):
    attempt: int
    layout: Layout
    settings: PipelineSettings
    total_steps: int


class RunLeader:
    def __init__(self, proposer: Proposer, prepared: trainer.Prepared, environment: Environment) -> None:
        assert proposer.is_idle and proposer.committed.run and proposer.proposed.run
        self.sessions = Sessions(environment)
        self.pipeline: Pipeline | None = None
        self.inventory: InventoryRound | None = None
        self.evaluation: Evaluation | None = None
        self.pool_problem = ""
        self._proposer = proposer
        self._prepared = prepared
        self._environment = environment
        self._committed = proposer.committed.run
        self._run = run = proposer.proposed.run
        self._next_evaluation_at = environment.get_time() + FIRST_EVALUATION_DELAY_S
        self._ids = proposer.ids
        self._initializing: _PendingInitialization | None = None
        self._sample_errors: dict[tuple[int, int], str] = {}
        """The unreadable samples that this attempt has found, by client and position."""
        self.membership = Membership(
            run, proposer, self.sessions, self.discard_speculation, environment.get_time()
        )
        environment.open_chain(run.run_id)  # The gateways open it too, and cannot create it.
        fingerprint = run.initialization.fingerprint if run.initialization else prepared.fingerprint
        broadcast_command(
            environment,
            local.Leadership(proposer.term, run.run_id, run.settings, fingerprint, run.link_count),
        )

    def discard_speculation(self) -> None:
        self.pipeline = self.inventory = self._initializing = None
        self._sample_errors = {}
        self.pool_problem = ""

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
            case local.BackwardResult():
                window = self.pipeline and self.pipeline.get_window(event.attempt, event.window)
                if window and window.add_reply(Phase.BACKWARD, event.client, event.gradient):
                    timers.record_progress(event.client)
                    self.membership.problems.pop(event.client, None)
            case local.Contact():
                for client in event.clients:
                    timers.record_contact(client)
            case local.SessionOpened():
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
            case trainer.Initialized() if self._initializing and reply.attempt == self._initializing.attempt:
                _, layout, settings, total_steps = self._initializing
                self._initializing = None
                weights, state = digest_blob(reply.weights), digest_blob(reply.state)
                prepared = self._prepared
                command = commands.InitializeRun(
                    prepared.fingerprint,
                    layout,
                    settings,
                    total_steps,
                    prepared.gradient_bytes,
                    weights[0],
                    state[0],
                )
                self._proposer.propose(command, [weights, state])
            case trainer.TrainerFailed():
                if reply.attempt in (
                    pipeline and pipeline.attempt,
                    self._initializing and self._initializing.attempt,
                ):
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
        awaited_clients = None
        if self.pipeline or self.inventory:
            awaited_clients = self.pipeline.get_awaited_clients() if self.pipeline else set()
            awaited_clients |= self.inventory.get_awaited_clients() if self.inventory else set()
        departed_before = self.membership.check_timeouts(now, awaited_clients)
        if self.inventory:
            self.inventory.missing_clients.difference_update(departed_before)
            if (
                self.pool_problem
                and now - self.inventory.started_at > self._run.settings.cluster.departure_timeout_s
            ):
                self.inventory = None  # Count again: clients may have more samples by now.
                self.membership.boundary_failures.clear()

    def process_changes(self) -> None:
        """Act on everything that has happened since the last call."""
        if self.pipeline:
            self.pipeline.send_ready_requests()
            if self.pipeline.is_invalidated:
                self.membership.drop_samples(self._sample_errors)
            elif self.pipeline.is_complete:
                self.pipeline = None
        if (
            not self.pipeline
            and self._proposer.is_idle
            and not (self._run.is_finished or self._run.is_paused)
        ):
            self._begin_next_phase()
        if self.pipeline and not self.pipeline.is_boundary:
            self._draw_blocks(self.pipeline.needs_slots)
            if (
                self.inventory is None
                and self.pipeline.remaining_samples < self._run.settings.training.batch_size
            ):
                self._begin_inventory()
        self._advance_evaluation()

    def _begin_next_phase(self) -> None:
        run = self._run
        if run.initialization and run.initialization.fingerprint != self._prepared.fingerprint:
            self.fail_run(
                "the leader's Task builds a different client model than the one this run started with"
            )
        elif run.opening or run.get_remaining_samples() >= run.settings.training.batch_size:
            self.pipeline = Pipeline(next(self._ids), self._committed, self._environment, self.sessions)
            self.pipeline.send_ready_requests()
        elif self.inventory is None:
            self._begin_inventory()
        if (
            self.inventory
            and not self.pipeline
            and not self._initializing
            and not self.inventory.get_awaited_clients()
        ):
            self._open_epoch(self.inventory)

    def _draw_blocks(self, needs_slots: bool) -> None:
        """Keep the slots of all windows in flight drawn, and draw one more block if they were too few."""
        run = self._run
        assert run.epoch and run.initialization and self._committed.epoch
        sequence, training, settings = (
            run.epoch.schedule.sequence,
            run.settings.training,
            run.initialization.pipeline,
        )
        target = (settings.pipeline_depth + 2) * settings.window_steps * training.batch_size
        needs_block = (
            needs_slots and sequence.block_count == self._committed.epoch.schedule.sequence.block_count
        )
        while (needs_block or len(sequence.drawn) < target) and not sequence.is_fully_drawn:
            slots = draw_block(sequence.undrawn_counts, training.seed, run.epoch.index, sequence.block_count)
            self._proposer.propose(commands.DrawBlock(run.epoch.index, sequence.block_count, slots.tobytes()))
            needs_block = False

    def _begin_inventory(self) -> None:
        run, tail = self._committed, None
        if run.epoch:
            cursor = self.pipeline.cursor if self.pipeline else None
            tail_count = self.pipeline.remaining_samples if self.pipeline else run.get_remaining_samples()
            if tail_count == 0 and run.epoch.index == run.settings.training.epochs - 1:
                return
            if (tail := run.epoch.schedule.select_samples(tail_count, cursor)) is None:
                self._draw_blocks(needs_slots=True)
                return
        candidates, now = self.membership.get_candidates(), self._environment.get_time()
        self.inventory = InventoryRound(next(self._ids), run, tail, candidates, self.sessions, now)

    def _open_epoch(self, inventory: InventoryRound) -> None:
        run = self._run
        layout = run.initialization.layout if run.initialization else inventory.get_majority_layout()
        mismatched = {
            client: entry
            for client, entry in inventory.inventories.items()
            if entry.layout not in (None, layout)
        }
        for client, entry in mismatched.items():
            self.membership.report_problem(
                client, f"its {entry.sample_count} samples have {entry.layout}, expected {layout}"
            )
            if client in run.departures:
                del inventory.inventories[client]
        departing = mismatched.keys() - run.departures.keys()
        self.pool_problem = inventory.check_pool(departing)
        if departing and not self.pool_problem:
            self.membership.depart_clients(dict.fromkeys(departing, "wrong_layout"))
            return
        if self.pool_problem:
            return
        if layout is None:
            self.fail_run("no client has a readable sample; see the clients' logs")
        elif run.initialization is None:
            self._initialize_run(inventory, layout)
        else:
            self.inventory = None
            self._proposer.propose(inventory.build_opening(len(self._proposer.proposed.clients)))

    def _initialize_run(self, inventory: InventoryRound, layout: Layout) -> None:
        training, prepared = self._run.settings.training, self._prepared
        sample_counts = np.array([entry.sample_count for _, entry in sorted(inventory.inventories.items())])
        total_steps = -(-training.epochs * int(sample_counts.sum()) // training.batch_size)
        total_steps = min(total_steps, training.max_steps or total_steps)
        row_bytes = layout.activation.row_bytes + layout.label.row_bytes
        sizes = TensorSizes(row_bytes, prepared.weights_bytes, prepared.gradient_bytes, prepared.state_bytes)
        try:
            settings = choose_pipeline_settings(
                training, total_steps, sample_counts, sizes, prepared.is_scale_invariant
            )
        except ConfigurationError as error:
            self.fail_run(str(error))
            return
        digest = self._run.initial_weights_digest
        initial_weights = memoryview(self._environment.read_blob(digest)) if digest else None
        attempt = next(self._ids)
        self._initializing = _PendingInitialization(attempt, layout, settings, total_steps)
        self._environment.send_to_trainer(trainer.Initialize(attempt, settings, total_steps, initial_weights))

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
        if self.inventory:
            self.inventory.handle_session_opened(client)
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
                if self.inventory and self.inventory.add_inventory(client, event):
                    self.membership.timers.record_progress(client)
            case wire.Leave():
                has_inventory = self.inventory is not None and client in self.inventory.inventories
                self.membership.handle_leave(client, event, has_inventory)
            case wire.ReturnRequest():
                self.membership.readmit_client(client)
            case wire.Problem():
                self.membership.report_problem(client, event.detail)
            case wire.ValidationReply():
                if self.evaluation and (problem := self.evaluation.handle_client_reply(client, event)):
                    self.membership.report_problem(client, problem)
