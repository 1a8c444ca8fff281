"""Orders the entries that change the rows of planned windows against the attempt in progress.

A change that may affect a trained window passes these stages. Only one group of changes is uncommitted.
1. No further window is sealed, and the sealed ones commit. After `MAX_REPLY_WAIT_S` the rest are unsealed.
   If an exposed one remains (`seals.py`), only an operator's change goes on before its commit.
2. The entries are proposed. No window trains or commits meanwhile.
3. When they have committed, the pipeline revises its windows.
"""

import functools
import sys
from collections import deque
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.seals import Seals

MAX_REPLY_WAIT_S = 2.0
"""How long a change waits for the sealed windows, before it closes the sessions of their key holders."""
RETRY_HEARTBEATS = 3
"""A sealed window whose inputs have changed is requested again after this many heartbeat intervals."""


class _Change(NamedTuple):
    action: Callable[[], None]
    is_from_operator: bool
    submitted_at: float


class Leader(Protocol):
    pipeline: Pipeline | None
    sessions: Sessions

    def discard_speculation(self) -> None: ...
    def discard_round(self, changed_clients: Iterable[int]) -> None: ...


class RowChanges:
    def __init__(
        self, run: RunState, proposer: Proposer, leader: Leader, get_time: Callable[[], float]
    ) -> None:
        """`run` is the proposed state."""
        self.seals = Seals(run, proposer, leader.sessions)
        self._run = run
        self._proposer = proposer
        self._leader = leader
        self._get_time = get_time
        self._queue: deque[_Change] = deque()
        self._postponed_actions: list[Callable[[], None]] = []
        self._uncommitted_count = 0
        self._proposed_at = 0.0

    @property
    def is_idle(self) -> bool:
        return not (self._queue or self._uncommitted_count or self.repeats_sealed_windows)

    @property
    def repeats_sealed_windows(self) -> bool:
        return bool(self.seals.list_repeated_windows(self._leader.pipeline))

    def is_delaying_requests(self) -> bool:
        """Return whether an awaited client may lack its request for longer than a commit normally takes."""
        if (pipeline := self._leader.pipeline) is None:
            return False
        is_pending = self._uncommitted_count > 0 or pipeline.requests.has_pending_barrier
        return pipeline.is_training_suspended or (
            is_pending and self._get_time() > self._proposed_at + self._get_wait_s()
        )

    def build_invalidated_range(self) -> commands.InvalidatedWindowRange:
        return build_invalidated_range(
            self._run, self._leader.pipeline.attempt if self._leader.pipeline else 0
        )

    def submit_change(self, action: Callable[[], None], is_from_operator: bool = False) -> None:
        """Call `action` after stage 1. It must check again that its change is due."""
        self._queue.append(_Change(action, is_from_operator, self._get_time()))
        self.process_queue()

    def advance_seals(self, pipeline: Pipeline) -> None:
        self.seals.advance_windows(pipeline, may_seal=not self._queue)

    def process_queue(self) -> None:
        if self._postponed_actions and self.is_idle:
            self._queue += (_Change(action, False, self._get_time()) for action in self._postponed_actions)
            self._postponed_actions = []
        pipeline = self._leader.pipeline
        if not self._queue or (pipeline and self._uncommitted_count) or not self._drain_windows(pipeline):
            return
        while self._queue:
            change = self._queue.popleft()
            if change.is_from_operator or not self._run.sealed_windows:
                change.action()
            else:
                self._postponed_actions.append(change.action)
        self.seals.resume_sealing()
        if not self._uncommitted_count and pipeline:
            pipeline.resume_training()

    def handle_tick(self) -> None:
        """Remove the seals that would bind a later leader in vain, and retry a window that has changed."""
        run, pipeline = self._run, self._leader.pipeline
        if self._queue or self._uncommitted_count or run.is_finished:
            return
        retry_s = RETRY_HEARTBEATS * wire.get_heartbeat_interval_s(run.settings.cluster.departure_timeout_s)
        if self.seals.has_stale_seal(pipeline):
            self.submit_change(lambda: None)
        elif window := self.seals.find_changed_window(pipeline):
            if window.spec.window < run.continued_window_limit:  # It may have other learning rates.
                attempt = window.spec.sealed_attempt
                self.submit_change(lambda: self.discard_sealed_windows(attempt), is_from_operator=True)
            elif self._get_time() > window.phase_started_at + retry_s:
                self._leader.discard_speculation()

    def discard_sealed_windows(self, attempt: int, operator: str = "", kept_window_count: int = 0) -> None:
        """Drop their samples, if `attempt` has sealed one of them. Call it in an action."""
        if any(seal.attempt == attempt for seal in self._run.sealed_windows):
            self.seals.discard_windows(operator, kept_window_count)
            self._leader.discard_speculation()

    def propose_change(self, command: commands.Command, operator: str = "", first_window: int = -1) -> None:
        """`command` must not change a sealed window.

        Outside an action, it must not change a trained window either, or any before `first_window`.
        """
        self._propose_entry(command, operator, first_window)

    def propose_return(
        self, command: commands.ReadmitClient | commands.AdmitClient, keeps_planned_windows: bool
    ) -> None:
        """Propose the return of a client.

        Only a return that `keeps_planned_windows` may be proposed outside an action.
        """
        if keeps_planned_windows:
            self._propose_entry(command, "", sys.maxsize)
        else:
            self.propose_change(command)
            self._leader.discard_speculation()

    def send_invalidated_range(self, client: int) -> None:
        run = self._proposer.committed.run
        for invalidated_range in run.invalidated_ranges.get(client, ()) if run else ():
            self._leader.sessions.send_request(client, wire.RowsWithdrawn(invalidated_range))

    def _propose_entry(self, command: commands.Command, operator: str, first_window: int) -> None:
        run, pipeline = self._run, self._leader.pipeline
        exponents = run.gradient_exponents
        self._proposer.propose(command, operator=operator)
        self._leader.discard_round(_list_changed_clients(command))
        if pipeline is None or pipeline.is_boundary or run.is_finished or run.gradient_exponents != exponents:
            self._leader.discard_speculation()
        else:
            pipeline.suspend_windows(first_window)
            self._uncommitted_count += 1
            self._proposed_at = self._get_time()
            self._proposer.call_when_committed(functools.partial(self._handle_commit, pipeline))
        self._proposer.call_when_committed(functools.partial(self._notify_clients, command))

    def _drain_windows(self, pipeline: Pipeline | None) -> bool:
        """Return whether stage 1 is over."""
        if self._run.sealed_windows and self._get_time() < self._queue[0].submitted_at + self._get_wait_s():
            is_progressing = pipeline is not None and not self.seals.has_stale_seal(pipeline)
            if is_progressing or (pipeline and self.seals.awaits_key()):
                return False
        if pipeline:
            pipeline.suspend_training()
        return self.seals.unseal_windows(pipeline) and not (pipeline and pipeline.is_updating)

    def _get_wait_s(self) -> float:
        timeout_s = self._run.settings.cluster.departure_timeout_s
        return min(MAX_REPLY_WAIT_S, wire.get_heartbeat_interval_s(timeout_s))

    def _handle_commit(self, pipeline: Pipeline) -> None:
        self._uncommitted_count -= 1
        pipeline.invalidate_cursor()
        if not self._uncommitted_count and pipeline is self._leader.pipeline:
            pipeline.revise_windows()
            pipeline.resume_training()

    def _notify_clients(self, command: commands.Command) -> None:
        if isinstance(command, commands.DepartClients):
            for departure in command.departures:
                self.send_invalidated_range(departure.client)


def _list_changed_clients(command: commands.Command) -> Iterable[int]:
    match command:
        case commands.DepartClients():
            return [departure.client for departure in command.departures]
        case commands.DropSamples() | commands.VoidOpening():
            return [command.client]
    return []


def build_invalidated_range(run: RunState, attempt: int = 0) -> commands.InvalidatedWindowRange:
    return commands.InvalidatedWindowRange(run.step_count, run.list_planned_steps()[-1], attempt)
