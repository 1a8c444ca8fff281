"""Seals each window before its gradient sum can be read, so that no window gives two different sums.

Rules:
- One participant, the key holder, adds a mask that does not cancel. The sum is unreadable without its key.
- The key is requested only after all weight gradients are in and the window's `SealWindow` has committed.
- Windows are sealed in order, and their keys arrive in order.
- A window is exposed if its key has arrived, or if an earlier leader has sealed it. Only the leader that has
  sealed a window can unseal it, while it is not exposed and no connection can still deliver its key.
- An exposed window keeps its rows, activations, labels and activation gradients. If it cannot be repeated
  with them, training waits until an operator drops its samples, and those of the later sealed windows.
"""

import copy
import functools
import itertools
import logging
from collections import Counter

from gpsl.ledger import commands
from gpsl.ledger.run_state import RunState
from gpsl.ledger.transitions import apply_run_command
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.timeouts import ClientTimers, get_departure_limit_s
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.window import Window, has_same_rows
from gpsl.replica.coordinator.step.window_state import (
    SEALED_STATES,
    WindowEvent,
    WindowState,
)

logger = logging.getLogger(__name__)

MAX_LISTED_CLIENTS = 5


class Seals:
    def __init__(self, run: RunState, proposer: Proposer, sessions: Sessions) -> None:
        """`run` is the proposed state of a new leader."""
        self.guarded_loss: GuardedLoss | None = None
        self._run = run
        self._proposer = proposer
        self._sessions = sessions
        self._first_unexposed_window = run.first_unsealed_window
        self._uncommitted_seals: Counter[int] = Counter()
        self._key_requests: dict[tuple[int, int], int] = {}
        """The key holder of each unanswered request, by training pass and window."""
        self._closing_clients: set[int] = set()
        self._is_unsealing = False
        self._changed_window: int | None = None
        """A window whose last repetition had other inputs or gradients than its seal."""
        self._change_cause = ""

    def is_exposed(self, window_index: int) -> bool:
        return window_index < self._first_unexposed_window

    def list_repeated_windows(self, pipeline: Pipeline | None) -> list[int]:
        """Return the exposed windows that still need their clients."""
        windows = pipeline.windows if pipeline else {}
        indices = range(self._run.window_count, self._first_unexposed_window)
        return [index for index in indices if index not in windows or not windows[index].sum_key]

    def has_stale_seal(self, pipeline: Pipeline | None) -> bool:
        """Return whether a window could be unsealed, and its key is not about to arrive."""
        return any(
            pipeline is None
            or (window := pipeline.get_window(seal.attempt, seal.window_index)) is None
            or window.key_holder not in self._sessions
            for seal in self._run.sealed_windows
            if not self.is_exposed(seal.window_index)
        )

    def awaits_key(self) -> bool:
        return any(client in self._sessions for client in self._key_requests.values())

    def advance_windows(self, pipeline: Pipeline, may_seal: bool) -> None:
        """Seal the windows that have all their weight gradients, and request their keys."""
        run, holders = self._run, set()
        for window in () if self._is_unsealing else pipeline.iterate_masked_windows():
            index, holder = window.spec.window, window.key_holder
            if holder not in self._sessions:
                return
            if index == run.first_unsealed_window:
                if not may_seal or run.is_finished or not run.may_open_window(window.spec.completed_steps):
                    return
                self._uncommitted_seals[index] += 1
                self._proposer.propose(window.seal)
                self._proposer.call_when_committed(functools.partial(self._handle_seal_commit, index))
            if not run.matches_seal(window.seal):
                self._changed_window, self._change_cause = index, _describe_change(run, window.seal)
                return
            if index == self._changed_window:
                self._changed_window = None
            holders.add(holder)  # Only the keys of one holder are certain to arrive in order.
            if window.state is WindowState.UNSEALED:
                window.apply_event(WindowEvent.SEAL_MATCHED)
            if (
                window.state is WindowState.SEALING
                and len(holders) == 1
                and not self._uncommitted_seals[index]
            ):
                window.apply_event(WindowEvent.KEY_REQUESTED)
                self._request_key(holder, pipeline.training_pass, index)

    def repeat_requests(self, client: int, pipeline: Pipeline) -> None:
        for (training_pass, index), holder in sorted(self._key_requests.items()):
            if (holder, training_pass) == (client, pipeline.training_pass) and not self._is_unsealing:
                self._request_key(client, training_pass, index)

    def add_key(self, client: int, reply: wire.SumKey, pipeline: Pipeline | None) -> bool:
        """Return whether `reply` was awaited."""
        if self._key_requests.get((reply.training_pass, reply.window)) != client:
            return False
        self._first_unexposed_window = max(self._first_unexposed_window, reply.window + 1)
        del self._key_requests[reply.training_pass, reply.window]
        if pipeline and reply.training_pass == pipeline.training_pass:
            pipeline.windows[reply.window].add_sum_key(reply.key)
            self._key_requests = {k: c for k, c in self._key_requests.items() if k[1] != reply.window}
        return True

    def unseal_windows(self, pipeline: Pipeline | None) -> bool:
        """Unseal the windows that are not exposed. Return False while a key may still arrive."""
        if not self._is_unsealing:
            self._is_unsealing, self._closing_clients = True, set(self._key_requests.values())
            for client in sorted(self._closing_clients):
                self._sessions.abort_session(client, functools.partial(self._closing_clients.remove, client))
        if self._closing_clients:
            return False
        self._key_requests.clear()
        for window in pipeline.windows.values() if pipeline else ():
            if window.state in SEALED_STATES:
                window.apply_event(WindowEvent.SEAL_WITHDRAWN)
        first_window = max(self._first_unexposed_window, self._run.window_count)
        if first_window < self._run.first_unsealed_window:
            self._proposer.propose(commands.UnsealWindows(first_window))
        return True

    def resume_sealing(self) -> None:
        self._is_unsealing = False

    def discard_windows(self, operator: str, kept_window_count: int) -> None:
        """Drop the samples of the exposed windows. Call it as a `RowChanges` action."""
        self._proposer.propose(plan_discard(self._run, kept_window_count), operator=operator)
        self._first_unexposed_window = self._run.first_unsealed_window
        self.guarded_loss = self._changed_window = None

    def find_changed_window(self, pipeline: Pipeline | None) -> Window | None:
        """Return the window of `pipeline` that waits because it would give another sum than before."""
        window = next(pipeline.iterate_masked_windows(), None) if pipeline else None
        is_exposed = window is not None and self.is_exposed(window.spec.window)
        return window if window and is_exposed and not self._run.matches_seal(window.seal) else None

    def update_guarded_loss(
        self, pipeline: Pipeline | None, timers: ClientTimers, evaluation_clients: set[int]
    ) -> None:
        """An inherited window may follow a required evaluation, which awaits `evaluation_clients`."""
        run, loss = self._run, None
        if (pipeline or evaluation_clients) and (indices := self.list_repeated_windows(pipeline)):
            limit_s = get_departure_limit_s(run.settings.cluster.departure_timeout_s)
            awaited_clients = evaluation_clients.union(
                pipeline.get_awaited_clients(indices) if pipeline else ()
            )
            if clients := timers.find_timeouts(awaited_clients, limit_s):
                names = [repr(self._proposer.proposed.clients[client].name) for client in sorted(clients)]
                loss = self.build_loss(f"they get no answer from {', '.join(names[:MAX_LISTED_CLIENTS])}")
            elif self._changed_window in indices:
                loss = self.build_loss(self._change_cause)
        if loss and not self.guarded_loss:
            logger.error("%s", loss.reason)
        self.guarded_loss = loss

    def build_loss(self, cause: str) -> GuardedLoss:
        run = self._run
        step_count = sum(seal.step_count for seal in run.sealed_windows)
        return GuardedLoss(
            f"steps {run.step_count + 1} to {run.step_count + step_count} must be repeated with the same "
            f"samples, because their gradient sum may have been read, but {cause}; training waits until that "
            "changes, or for `gpsl run accept-loss`, which drops their "
            f"{step_count * run.settings.training.batch_size:,} samples",
            sealed_attempt=run.sealed_windows[0].attempt,
        )

    def _request_key(self, client: int, training_pass: int, window_index: int) -> None:
        self._key_requests[training_pass, window_index] = client
        public_key = self._sessions.get_masking_key(client).public_key
        self._sessions.send_request(client, wire.SumKeyRequest(training_pass, window_index, public_key))

    def _handle_seal_commit(self, window_index: int) -> None:
        self._uncommitted_seals -= Counter([window_index])


def _describe_change(run: RunState, repetition: commands.SealWindow) -> str:
    if (seal := run.get_seal(repetition.window_index)) and seal.input_checksum == repetition.input_checksum:
        return "the server half now computes other gradients for them"
    return "a client now sends other activations or labels for them"


def count_unchanged_windows(run: RunState, command: commands.Command) -> int:
    """Count the oldest sealed windows whose rows survive both `command` and the discard of the later ones."""
    if not run.sealed_windows:
        return 0
    selections = run.select_sealed_samples()

    def count_equal_selections(*changes: commands.Command) -> int:
        changed_run = copy.deepcopy(run)
        for change in changes:
            apply_run_command(changed_run, change, b"")
        return sum(
            itertools.takewhile(bool, map(has_same_rows, selections, changed_run.select_sealed_samples()))
        )

    count = count_equal_selections(command)
    if count == len(selections):
        return len(run.sealed_windows)
    return count if count and count_equal_selections(plan_discard(run, count), command) == count else 0


def plan_discard(run: RunState, kept_window_count: int) -> commands.DiscardSealedWindows:
    """A boundary step loses only its tail. The next epoch's order is independent of its head."""
    positions: dict[int, list[int]] = {}
    rows = slice(run.get_remaining_samples() if run.pending_epoch else None)
    for clients, window_positions, *_ in run.select_sealed_samples()[kept_window_count:]:
        for client, position in zip(clients[rows].tolist(), window_positions[rows].tolist(), strict=True):
            positions.setdefault(client, []).append(position)
    return commands.DiscardSealedWindows(
        run.step_count, {c: sorted(positions[c]) for c in sorted(positions)}, kept_window_count
    )
