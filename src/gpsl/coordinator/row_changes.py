"""Orders the entries that change the rows of planned windows against the attempt in progress.

A change that may affect a trained window passes these stages. Only one group of changes is uncommitted.
1. No further gradient sum can become complete, and the windows with a complete one commit. If the oldest of
   the others has all its requests out, the session of one client that has not answered is closed.
2. The entries are proposed. No window trains or commits meanwhile.
3. When they have committed, the pipeline revises its windows.
"""

import functools
import sys
from collections import deque
from collections.abc import Callable, Collection
from typing import Protocol

import numpy as np

from gpsl.coordinator.pipeline import Pipeline
from gpsl.coordinator.proposer import Proposer
from gpsl.coordinator.sessions import Sessions
from gpsl.coordinator.sum_history import SumHistory
from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.sampling.schedule import Selection
from gpsl.sampling.substitution import encode_sample_keys

MAX_REPLY_WAIT_S = 2.0
"""How long a change waits for the gradients of other clients, before it closes the session of one."""


class Leader(Protocol):
    pipeline: Pipeline | None
    sessions: Sessions

    def discard_speculation(self) -> None: ...
    def discard_round(self) -> None: ...


class RowChanges:
    def __init__(
        self, run: RunState, proposer: Proposer, leader: Leader, get_time: Callable[[], float]
    ) -> None:
        """`run` is the proposed state."""
        self.sum_history = SumHistory(run)
        self.leaving_clients: set[int] = set()
        """Those that have announced their departure in their current session, and so send no gradient."""
        self._run = run
        self._proposer = proposer
        self._leader = leader
        self._get_time = get_time
        self._queue: deque[tuple[Collection[int], Callable[[], None], float]] = deque()
        self._uncommitted_count = 0
        self._closed_client: int | None = None
        self._is_closing = False
        self._proposed_at = 0.0

    @property
    def is_idle(self) -> bool:
        return not (self._queue or self._uncommitted_count)

    def is_delaying_requests(self) -> bool:
        """Return whether an awaited client may lack its request for longer than a commit normally takes."""
        if (pipeline := self._leader.pipeline) is None:
            return False
        is_pending = self._uncommitted_count > 0 or pipeline.requests.has_pending_barrier
        return pipeline.requests.is_held or (
            is_pending and self._get_time() > self._proposed_at + self._get_wait_s()
        )

    def build_withdrawal(self) -> commands.Withdrawal:
        return build_withdrawal(self._run, self._leader.pipeline.attempt if self._leader.pipeline else 0)

    def submit_change(self, clients: Collection[int], action: Callable[[], None]) -> None:
        """Call `action` after stage 1. It must check again that its change of `clients` is due."""
        self._queue.append((clients, action, self._get_time()))
        self.process_queue()

    def process_queue(self) -> None:
        pipeline = self._leader.pipeline
        if not self._queue or (pipeline and (self._uncommitted_count or not self._hold_sums(pipeline))):
            return
        while self._queue:
            self._queue.popleft()[1]()
        if not self._uncommitted_count:
            self._release_sums()

    def propose_change(self, command: commands.Command, operator: str = "", first_window: int = -1) -> None:
        """Outside an action, `command` must not change a trained window, or any before `first_window`."""
        prevent_second_sums(self._proposer, self.sum_history, command)
        self._propose_entry(command, operator, first_window)

    def propose_return(self, command: commands.ReadmitClient, keeps_planned_windows: bool) -> None:
        """Only a return that `keeps_planned_windows` may be proposed outside an action."""
        if keeps_planned_windows:
            self._propose_entry(command, "", sys.maxsize)
        else:
            self.propose_change(command)
            self._leader.discard_speculation()

    def send_withdrawal(self, client: int) -> None:
        run = self._proposer.committed.run
        if run and (withdrawal := run.withdrawals.get(client)):
            self._leader.sessions.send_request(client, wire.RowsWithdrawn(withdrawal))

    def _propose_entry(self, command: commands.Command, operator: str, first_window: int) -> None:
        run, pipeline = self._run, self._leader.pipeline
        exponents = run.gradient_exponents
        self._proposer.propose(command, operator=operator)
        self._leader.discard_round()
        if pipeline is None or pipeline.is_boundary or run.is_finished or run.gradient_exponents != exponents:
            self._leader.discard_speculation()
        else:
            pipeline.suspend_windows(first_window)
            self._uncommitted_count += 1
            self._proposed_at = self._get_time()
            self._proposer.call_when_committed(functools.partial(self._handle_commit, pipeline))
        self._proposer.call_when_committed(functools.partial(self._notify_clients, command))

    def handle_discarded_attempt(self, pipeline: Pipeline) -> None:
        """Its missing gradients may be in transit."""
        sessions = self._leader.sessions
        self.sum_history.record_discarded_sums(
            window.spec.window
            for window in pipeline.list_summable_windows()
            if all(client in sessions and not self._is_stopped(client) for client in window.missing_clients)
        )
        self._closed_client = None

    def _hold_sums(self, pipeline: Pipeline) -> bool:
        """Return whether stage 1 is over."""
        pipeline.requests.is_held = True
        if pipeline.is_updating or self._is_closing:
            return False
        window = next(iter(pipeline.list_summable_windows()), None)
        if window is None or any(map(self._is_stopped, window.missing_clients)):
            return True
        sessions = self._leader.sessions
        changed_clients = {client for clients, _, _ in self._queue for client in clients}
        candidates = {c for c in window.missing_clients if c in changed_clients or c not in sessions}
        if not candidates and self._get_time() >= self._queue[0][2] + self._get_wait_s():
            candidates = window.missing_clients
        if candidates:
            self._closed_client, self._is_closing = min(candidates), True
            sessions.abort_session(self._closed_client, self._handle_session_aborted)
        return False

    def _get_wait_s(self) -> float:
        timeout_s = self._run.settings.cluster.departure_timeout_s
        return min(MAX_REPLY_WAIT_S, wire.get_heartbeat_interval_s(timeout_s))

    def _is_stopped(self, client: int) -> bool:
        return client in self.leaving_clients or (client == self._closed_client and not self._is_closing)

    def _handle_session_aborted(self) -> None:
        self._is_closing = False

    def _release_sums(self) -> None:
        self._closed_client = None
        if pipeline := self._leader.pipeline:
            pipeline.requests.is_held = False

    def _handle_commit(self, pipeline: Pipeline) -> None:
        self._uncommitted_count -= 1
        pipeline.has_stale_cursor = True
        if not self._uncommitted_count and pipeline is self._leader.pipeline:
            pipeline.revise_windows()
            self._release_sums()

    def _notify_clients(self, command: commands.Command) -> None:
        if isinstance(command, commands.DepartClients):
            for departure in command.departures:
                self.send_withdrawal(departure.client)
        elif isinstance(command, commands.DeferClients):
            for client in command.clients:  # Its next session begins with an offer to return.
                self._leader.sessions.abort_session(client, lambda: None)


def build_withdrawal(run: RunState, attempt: int = 0) -> commands.Withdrawal:
    return commands.Withdrawal(run.step_count, run.list_planned_steps()[-1], attempt)


def prevent_second_sums(proposer: Proposer, sum_history: SumHistory, command: commands.Command) -> None:
    if windows := sum_history.find_summed_windows(functools.partial(_may_change_rows, command)):
        proposer.propose(commands.SkipBackward(windows))


def _may_change_rows(command: commands.Command, selection: Selection) -> bool:
    has_holes = len(selection.hole_offsets) > 0
    match command:
        case commands.DepartClients():
            return has_holes or any(departure.client in selection.clients for departure in command.departures)
        case commands.DeferClients():
            return has_holes or any(client in selection.clients for client in command.clients)
        case commands.DropSamples():
            keys = encode_sample_keys(command.client, np.array(command.positions))
            all_keys = [encode_sample_keys(selection.clients, selection.positions), selection.moved_keys]
            return bool(np.isin(keys, np.concatenate(all_keys)).any())
    return True
