"""Opens the next epoch: runs an inventory round, and before the first epoch initializes the run."""

import logging
import math
from collections import Counter
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gpsl.errors import ConfigurationError
from gpsl.ledger import commands
from gpsl.ledger.layout import Layout
from gpsl.protocol import client_messages as wire
from gpsl.protocol.stored_rows import get_recheck_interval_s
from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.epoch.blocks import propose_blocks
from gpsl.replica.coordinator.epoch.inventory import InventoryRound, describe_layout_mismatch
from gpsl.replica.coordinator.epoch.inventory_requests import InventoryRequests
from gpsl.replica.coordinator.epoch.publisher import WeightsPublisher
from gpsl.replica.coordinator.epoch.recorded_round import RecordedRound
from gpsl.replica.coordinator.epoch.recorder import InventoryRecorder
from gpsl.replica.coordinator.epoch.recount import Recount
from gpsl.replica.coordinator.membership.departures import Membership
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss, check_opening
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.operator.continuation import adapt_opening, select_borrowed_samples
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages import trainer_messages as trainer
from gpsl.schedule.limits import choose_pipeline_settings
from gpsl.schedule.windows import RunLength, check_total_steps
from gpsl.settings import PipelineSettings

logger = logging.getLogger(__name__)

RECOUNT_HEARTBEATS = 3
"""A complete round that cannot open its epoch is repeated after this many heartbeat intervals."""
MAX_UNCONFIRMED_AGE_S = 2.0
"""When an epoch's round is first complete, older answers are requested again: the data may have changed."""
MAX_CONFIRMATION_COUNT = 3
"""For one epoch. The later ones need answers above the recheck interval, and slow clients must not cycle."""


class PendingInitialization(NamedTuple):
    training_pass: int
    layout: Layout
    settings: PipelineSettings
    total_steps: int


class EpochOpener:
    def __init__(
        self,
        proposer: Proposer,
        prepared: trainer.Prepared,
        environment: Environment,
        sessions: Sessions,
        arbiter: SessionArbiter,
        membership: Membership,
        fail_run: Callable[[str], None],
    ) -> None:
        assert proposer.committed.run and proposer.proposed.run
        self.inventory: InventoryRound | None = None
        self.initialization: PendingInitialization | None = None
        self.pool_problem = ""
        self.guarded_loss: GuardedLoss | None = None
        self.recorder = InventoryRecorder(proposer, sessions)
        self.requests = InventoryRequests(sessions)
        self._blocked_at: float | None = None
        self._needs_recount = False
        self._answer_times: dict[int, float] = {}
        self._retried_at = -math.inf
        """When a round last asked a client again that had failed. All earlier answers have waited for it."""
        self._confirmation_counts: Counter[int] = Counter()
        """By epoch."""
        self._publisher = WeightsPublisher(proposer, prepared, environment)
        self._renewed_epoch: int | None = None
        """The last epoch whose suspect recorded inventories were requested again."""
        self._proposer = proposer
        self._prepared = prepared
        self._environment = environment
        self._sessions = sessions
        self._arbiter = arbiter
        self._membership = membership
        self._fail_run = fail_run
        self._committed = proposer.committed.run
        self._run = proposer.proposed.run

    def discard_round(self) -> None:
        """The next round reuses the answers, unless they have kept the epoch from opening."""
        if self._blocked_at is not None:
            self.requests.discard_all()
        self.inventory = self.initialization = self.guarded_loss = self._blocked_at = None
        self.pool_problem = ""

    def begin_round(self) -> None:
        """Start an inventory round unless one is open.

        No window may be in flight, because `load_dataset` may change the dataset that it reads.
        """
        if self.inventory:
            return
        run, tail = self._committed, None
        if run.is_epoch_provisional:
            tail = select_borrowed_samples(run)
        elif run.epoch:
            tail_count = run.get_remaining_samples()
            if tail_count == 0 and run.epoch.index == run.settings.training.epochs - 1:
                self.pool_problem = (  # The run would have finished otherwise.
                    f"the pool has {run.get_pool_size()} samples, too few for batch_size = "
                    f"{run.settings.training.batch_size}; training waits for a client to return, "
                    "or for `gpsl run stop`"
                )
                return
            if (tail := run.select_next_samples(tail_count)) is None:
                propose_blocks(self._proposer, needs_slots=True)
                return
        candidates, now = self._membership.get_candidates(), self._environment.get_time()
        offline_clients = self._membership.presence.offline_clients
        arguments = next(self._proposer.ids), run, tail, candidates, self._sessions, now, offline_clients
        if run.is_epoch_provisional and run.settings.training.max_prefetch_bytes:
            self.inventory = Recount(self._proposer, *arguments, self.requests)
        elif not run.records_inventories:
            self.inventory = InventoryRound(*arguments, self.requests)
        else:
            self.inventory = RecordedRound(self.recorder, *arguments)
            epoch = run.next_epoch_index
            if self._needs_recount:
                self.inventory.renew_inventories(candidates)
            elif epoch != self._renewed_epoch:
                self.inventory.renew_inventories(c for c in candidates if self.recorder.is_suspect(c, epoch))
            self._renewed_epoch = epoch
        self._needs_recount = False

    def handle_session_opened(self, client: int, is_new_process: bool) -> None:
        if not (client in self._run.departures or self._awaits_recorded_inventory(client)):
            self.recorder.repeat_request(client)
        self.requests.handle_session_opened(client)
        if (
            self.inventory
            and client in self.inventory.missing_clients
            and client in self._membership.problems
        ):
            self._retried_at = self._environment.get_time()
        if is_new_process:
            self.requests.discard_answer(client)
        if self.inventory:
            if is_new_process:
                self.inventory.discard_inventory(client)
            self.inventory.handle_session_opened(client)

    def add_inventory(self, client: int, inventory: wire.Inventory) -> bool:
        """Return whether the open round, or without one the last, was waiting for `inventory`."""
        if client in self._run.departures and not self._awaits_recorded_inventory(client):
            self.recorder.cancel_request(client)  # A recorded inventory would bring the client back.
        if self.recorder.record_inventory(client, inventory):
            self._membership.timers.record_progress(client)
        elif isinstance(self.inventory, RecordedRound):
            return False
        self._answer_times[client] = self._environment.get_time()
        if self.inventory is None:
            return self.requests.add_answer(client, inventory)
        return self.inventory.add_inventory(client, inventory)

    def complete_round(self) -> None:
        """Once every awaited client has answered, open the epoch, or set `pool_problem` or `guarded_loss`."""
        run, inventory = self._run, self.inventory
        if isinstance(inventory, RecordedRound):
            for client in sorted(inventory.missing_clients & run.inventories.keys()):
                inventory.adopt_inventory(client)
        elif isinstance(inventory, Recount):
            inventory.adopt_recorded_answers()
        if inventory is None or inventory.get_awaited_clients() or self._confirm_answers(inventory):
            return
        layout = run.initialization.layout if run.initialization else inventory.get_majority_layout()
        mismatched = {
            client: entry
            for client, entry in inventory.inventories.items()
            if entry.sample_count and entry.layout not in (None, layout)
        }
        for client, entry in mismatched.items():
            self._membership.report_problem(client, describe_layout_mismatch(entry, layout))
            if client in run.departures:
                del inventory.inventories[client]
        departing = mismatched.keys() - run.departures.keys()
        sample_counts, was_guarded = inventory.get_sample_counts(), self.guarded_loss is not None
        self.pool_problem = self._check_conflicts(inventory) or inventory.check_pool()
        self.guarded_loss = check_opening(run, sample_counts, departing)
        if self.guarded_loss and not was_guarded:
            logger.error("%s", self.guarded_loss.reason)
        if self.pool_problem or self.guarded_loss:
            self._blocked_at = self._blocked_at or self._environment.get_time()
            return
        self._blocked_at = None
        if departing:
            self._membership.depart_clients(dict.fromkeys(departing, "wrong_layout"), sample_counts)
        elif layout is None:
            self._fail_run("no client has a readable sample; see the clients' logs")
        elif run.initialization is None:
            self._request_initialization(inventory, layout)
        elif not self._is_tail_drawn():
            propose_blocks(self._proposer, needs_slots=True)
        else:
            self.inventory = None
            self._proposer.propose(
                adapt_opening(run, inventory.build_opening(len(self._proposer.proposed.clients)))
            )

    def handle_tick(self, now: float, timed_out_clients: list[int]) -> None:
        """Stop waiting for `timed_out_clients`, which had departed before."""
        if self.inventory is None:
            return
        self.inventory.timed_out_clients.update(timed_out_clients)
        if self.initialization is None:
            self._publisher.request_weights(self.inventory, now)
        interval_s = wire.get_heartbeat_interval_s(self._run.settings.cluster.departure_timeout_s)
        if self._blocked_at is not None and now > self._blocked_at + RECOUNT_HEARTBEATS * interval_s:
            self.inventory = self._blocked_at = None  # Count again: clients may have more samples by now.
            self.requests.discard_all()
            self._membership.boundary_failures.clear()
            self._needs_recount = True

    def handle_initialized(self, reply: trainer.Initialized) -> None:
        self._publisher.handle_initialized(reply, self.inventory)
        if self.initialization is None or reply.training_pass != self.initialization.training_pass:
            return
        _, layout, settings, total_steps = self.initialization
        self.initialization = None
        weights, state, prepared = reply.weights, reply.state, self._prepared
        command = commands.InitializeRun(
            prepared.fingerprint,
            layout,
            settings,
            total_steps,
            prepared.sizes.client_gradient_bytes,
            weights.digest,
            state.digest,
            reply.schedule,
            tuple(part.digest for part in reply.state_parts),
        )
        self._proposer.propose(command, [*reply.state_parts, weights, state])

    def _confirm_answers(self, inventory: InventoryRound) -> bool:
        """Ask the connected clients again whose answers have waited. Return whether there are any."""
        epoch = self._run.next_epoch_index
        count = self._confirmation_counts[epoch]
        if isinstance(inventory, RecordedRound) or self._blocked_at or count >= MAX_CONFIRMATION_COUNT:
            return False
        interval_s = get_recheck_interval_s(self._run.settings.cluster.departure_timeout_s)
        now = self._environment.get_time()
        min_time = now - interval_s if count else max(now - MAX_UNCONFIRMED_AGE_S, self._retried_at)
        clients = [
            client
            for client in sorted(inventory.inventories)
            if client in self._sessions and self._answer_times.get(client, -math.inf) < min_time
        ]
        self._confirmation_counts[epoch] += bool(clients or not count)
        for client in clients:
            self.requests.require_confirmation(client)
            inventory.discard_inventory(client)
            inventory.handle_session_opened(client)
        return bool(clients)

    def _awaits_recorded_inventory(self, client: int) -> bool:
        return isinstance(self.inventory, RecordedRound) and client in self.inventory.missing_clients

    def _is_tail_drawn(self) -> bool:
        """Commits do not change the tail's samples, but may turn its holes into skipped slots."""
        run = self._run
        if run.epoch is None or run.is_epoch_provisional:
            return True
        return run.select_next_samples(run.get_remaining_samples()) is not None

    def _check_conflicts(self, inventory: InventoryRound) -> str:
        """Nothing committed shows which of a client's two processes has the right new data."""
        clients = filter(inventory.has_new_data, self._arbiter.get_conflicting_clients())
        names = (self._proposer.proposed.clients[client].name for client in clients)
        return next((f"client {name!r}: {wire.SECOND_PROCESS_DETAIL}" for name in names), "")

    def _request_initialization(self, inventory: InventoryRound, layout: Layout) -> None:
        training, prepared = self._run.settings.training, self._prepared
        sample_counts = np.array([entry.sample_count for _, entry in sorted(inventory.inventories.items())])
        pool_size = max(int(sample_counts.sum()), 1)  # An evaluation's may be 0, which a scheduler refuses.
        total_steps = RunLength.from_settings(training, pool_size).total_steps
        sizes = prepared.get_tensor_sizes(layout)
        try:
            check_total_steps(total_steps, training.epochs)
            settings = choose_pipeline_settings(training, total_steps, sample_counts, sizes)
        except ConfigurationError as error:
            self._fail_run(str(error))
            return
        digest = self._run.initial_weights_digest
        training_pass = next(self._proposer.ids)
        self.initialization = PendingInitialization(training_pass, layout, settings, total_steps)
        self._environment.send_to_trainer(trainer.Initialize(training_pass, settings, total_steps, digest))
