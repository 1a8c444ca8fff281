"""The leader's decisions on departures and returns."""

import functools
import logging
from collections.abc import Callable, Mapping

import numpy as np
from msgspec.structs import replace

from gpsl.errors import SAMPLE_LIST_CHANGED
from gpsl.ledger import commands
from gpsl.ledger.commands import Allocation
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.epoch.blocks import propose_block
from gpsl.replica.coordinator.membership.drop_guard import GuardedLoss, check_departures
from gpsl.replica.coordinator.membership.presence import Presence
from gpsl.replica.coordinator.membership.readmission import (
    plan_keeping_return,
    plan_missed_drop,
    plan_reselecting_return,
)
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.timeouts import ClientTimers, get_departure_limit_s
from gpsl.replica.coordinator.operator.continuation import compute_return_horizon
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.row_changes import RowChanges

logger = logging.getLogger(__name__)

SUSPECT_FRACTION = 0.5
"""The drop guard counts clients this far into their timeout, so an outage is judged as a whole."""


class Membership:
    def __init__(
        self, run: RunState, proposer: Proposer, sessions: Sessions, changes: RowChanges, now: float
    ) -> None:
        """`run` is the proposed state."""
        self.timers = ClientTimers(now, run.timers)
        self.problems: dict[int, str] = {}
        """The last problem of each client that has not completed a window since."""
        self.validation_problems: dict[int, str] = {}
        """The `validation_problem` of each client's last inventory in this term."""
        clients = list(filter(run.is_present, run.timers.guarded_clients))
        self.guarded_loss: GuardedLoss | None = check_departures(run, clients)
        self.guarded_clients = clients if self.guarded_loss else []
        self.boundary_failures: set[tuple[int, int]] = set()
        """Pairs of epoch and client that timed out in that epoch's boundary step. The head draw would
        choose the client again, so it waits for the epoch after."""
        self.outage_clients: set[int] = set()
        """The clients whose last problem was an outage."""
        self.needs_pixel_cache: dict[int, bool] = {}
        """The last such report of each client."""
        self.blocked_clients = set(run.timers.blocked_clients)
        """The clients whose own pass, and not an outage, has kept them silent before their last return."""
        self.presence = Presence(run, proposer, sessions)
        self._was_guarded = False
        """Whether the guard held the last check of the timeouts."""
        self._unrecorded_counts: dict[int, int] = {}
        self._run = run
        self._proposer = proposer
        self._sessions = sessions
        self._changes = changes
        self._returning_clients: set[int] = set()
        self._postponed_returns: dict[int, tuple[int, int]] = {}
        """The progress at which the windows that an earlier return has kept prevented each client's."""
        self._propose_block = functools.partial(propose_block, proposer)

    def get_candidates(self) -> list[int]:
        """Return the clients that may enter the next epoch."""
        run = self._run
        return [
            client
            for client, entry in enumerate(self._proposer.proposed.clients)
            if entry.serials
            and not is_excluded_by_operator(run.departures.get(client))
            and not (client in run.departures and (run.next_epoch_index, client) in self.boundary_failures)
        ]

    def report_sample_count(self, client: int, sample_count: int) -> None:
        if sample_count > self._unrecorded_counts.get(client, self._run.max_sample_counts.get(client, -1)):
            self._unrecorded_counts[client] = sample_count

    def record_max_sample_counts(self) -> None:
        if counts := self._unrecorded_counts:
            self._unrecorded_counts = {}
            self._proposer.propose(commands.RecordHoldings(counts))

    def report_problem(self, client: int, detail: str, is_outage: bool = False) -> None:
        if self.problems.get(client) != detail:
            logger.warning("client %r cannot serve: %s", self._proposer.proposed.clients[client].name, detail)
        self.problems[client] = detail
        (self.outage_clients.add if is_outage else self.outage_clients.discard)(client)

    def report_validation_problem(self, client: int, detail: str) -> None:
        if self.validation_problems.pop(client, "") != detail and detail:
            name = self._proposer.proposed.clients[client].name
            logger.warning("an evaluation will lack client %r: %s", name, detail)
        if detail:
            self.validation_problems[client] = detail

    def depart_clients(
        self,
        reasons: Mapping[int, commands.DepartureReason],
        sample_counts: Mapping[int, int] = {},
        operator: str = "",
        request_id: bytes = b"",
    ) -> None:
        """Call it as a `RowChanges` action. `sample_counts` has the current inventory round's answers."""
        self.record_max_sample_counts()
        run, departures = self._run, []
        for client, reason in sorted(reasons.items()):
            if run.pending_epoch and reason in (*commands.TIMEOUT_REASONS, "accepted"):
                self.boundary_failures.add((run.pending_epoch.epoch, client))
            may_return, detail = self._may_return(client, reason), self.problems.get(client, "")
            departures.append(
                build_departure(run, client, reason, may_return, detail, sample_counts.get(client))
            )
            self.blocked_clients.discard(client)
            if reason in ("no_contact", "accepted"):
                self.presence.offline_clients.add(client)
        self._changes.propose_change(
            commands.DepartClients(
                departures, self._changes.build_invalidated_range(), request_id=request_id
            ),
            operator,
        )
        for client in reasons:
            self._notify_departed(client)

    def accept_absences(
        self, clients: list[int], sample_counts: Mapping[int, int], operator: str, request_id: bytes
    ) -> None:
        """Depart `clients` on an operator's order."""
        self.guarded_loss, self.guarded_clients, self._was_guarded = None, [], False
        self.timers.restart_timers()
        self.depart_clients(dict.fromkeys(clients, "accepted"), sample_counts, operator, request_id)

    def handle_leave(self, client: int, leave: wire.Leave) -> None:
        def needs_departure() -> bool:
            if self._run.is_present(client) and not self._run.is_finished:
                if leave.reason not in commands.GUARDED_REASONS or not (
                    self._changes.repeats_sealed_windows or check_departures(self._run, [client])
                ):
                    return True
                # It tries again, and unless its data is restored it times out.
                self.report_problem(client, SAMPLE_LIST_CHANGED, is_outage=True)
            elif leave.reason == "announced":
                run = self._run
                if _counts_on_client(run, client):
                    if not run.is_finished:
                        return True  # The drop guard counts it until its announcement is on record.
                    if not run.is_stopped and client not in run.leaving_clients:
                        self._proposer.propose(commands.RecordLeave(client, True))
                self._proposer.call_when_committed(
                    lambda: self._sessions.send_request(client, wire.Departed("announced"))
                )
            elif not self._run.is_finished:  # A departed client has refused an inventory.
                self.report_problem(client, SAMPLE_LIST_CHANGED, is_outage=True)
            return False

        def depart_client() -> None:
            if needs_departure():
                self.depart_clients({client: leave.reason})

        self._returning_clients.discard(client)
        if leave.reason == "announced":
            self.presence.offline_clients.add(client)
            suspended = self._proposer.proposed.suspended_run
            if suspended and _counts_on_client(suspended, client) and client not in suspended.leaving_clients:
                self._proposer.propose(commands.RecordLeave(client, True, is_for_suspended_run=True))
        if needs_departure():
            self._changes.submit_change(depart_client)
            if leave.reason == "announced" and self._changes.repeats_sealed_windows:
                self._sessions.send_request(client, wire.LeavePostponed(self._run.last_sealed_step))

    def offer_return(self, client: int) -> None:
        """A client that the pending epoch counts on gets no offer, whose failure would discard its work."""
        if not self._run.is_present(client) and (allocation := self._get_returnable_allocation(client)):
            # An accepted client that returns without its validation set would hold the run again.
            departure = self._run.departures.get(client)
            requires_validation = bool(
                self._run.has_required_evaluations and departure and departure.reason == "accepted"
            )
            self._sessions.send_request(client, wire.ReturnOffer(allocation, requires_validation))

    def may_refuse_return(self, client: int) -> bool:
        departure = self._run.departures.get(client)
        return departure is not None and (
            client in self.problems or departure.reason == "sample_list_changed"
        )

    def request_return(self, client: int) -> None:
        self.presence.offline_clients.discard(client)
        self._returning_clients.add(client)

    def process_returns(self, on_return: Callable[[int], None]) -> None:
        for client in sorted(self._returning_clients):
            if client not in self._sessions or self._get_returnable_allocation(client) is None:
                self._returning_clients.remove(client)
            elif not self._changes.is_idle:
                return
            elif self._postponed_returns.get(client) != self._get_progress():
                self._returning_clients.remove(client)
                self._readmit_client(client, on_return, may_reselect=False)

    def reset_timeouts(self, now: float) -> None:
        self.timers = ClientTimers(now)
        self.guarded_loss, self.guarded_clients, self._was_guarded = None, [], False

    def pause_timeouts(self, now: float) -> None:
        """Call it on each tick of a pause."""
        self.timers.pause_timers(now, self._run.settings.cluster.departure_timeout_s)
        self.guarded_loss, self.guarded_clients = None, []

    def suspend_timeouts(self, now: float) -> None:
        """Call it on each tick outside the run's hours."""
        timeout_s = self._run.settings.cluster.departure_timeout_s
        self.timers.suspend_timers(now, self.presence.offline_clients, timeout_s)
        self.presence.expect_all_clients()
        # The hold would continue in the next period, so the operator may end it now.
        if any(
            client in self._sessions or not self._run.is_present(client) for client in self.guarded_clients
        ):
            self.guarded_loss, self.guarded_clients = None, []

    def check_timeouts(
        self, now: float, awaited_clients: set[int] | None, owes_rows: Callable[[int], bool] | None = None
    ) -> list[int]:
        """Depart the clients that timed out, if the guard allows. Return those that had departed before.

        `owes_rows` is given while clients upload ahead. Only an awaited client can then time out, and with a
        disk store, its silence before it was awaited does not count.
        """
        run, timeout_s = self._run, self._run.settings.cluster.departure_timeout_s
        self.timers.advance_time(now, awaited_clients, timeout_s)
        self.presence.check_silence(self.timers)
        needed_clients = set(awaited_clients or ())
        if run.epoch:
            needed_clients.update(np.flatnonzero(run.epoch.sampler.get_remaining_counts()).tolist())
        timeouts = self.timers.find_timeouts(needed_clients, SUSPECT_FRACTION * timeout_s)
        if owes_rows:
            timeouts = {c: t for c, t in timeouts.items() if c in (awaited_clients or ()) or owes_rows(c)}
        suspects = set(filter(run.is_present, timeouts))
        limit_s = get_departure_limit_s(timeout_s)
        expired = {client for client, timeout in timeouts.items() if timeout.elapsed_s >= limit_s}
        if owes_rows:
            min_waiting_s = limit_s if run.settings.training.max_prefetch_bytes else 0.0
            expired &= self.timers.find_awaited_clients(min_waiting_s)
        departed_before, expired = sorted(expired - suspects), expired & suspects
        loss = check_departures(run, suspects) if expired else None
        if loss and not self.guarded_loss:
            logger.error("%s", loss.reason)
        if self._was_guarded and not loss:
            # An outage is ending, or the operator has acted. The last clients get time to reconnect too.
            for client in suspects:
                self.timers.record_progress(client)
            expired = set()
        self._was_guarded, self.guarded_clients = loss is not None, sorted(expired) if loss else []
        self.guarded_loss = loss and loss._replace(
            absent_clients=set(loss.absent_clients) - suspects | expired
        )
        if expired and not loss and self._changes.is_idle:
            self._changes.submit_change(functools.partial(self._depart_expired, expired, limit_s))
        return departed_before

    def _depart_expired(self, clients: set[int], limit_s: float) -> None:
        timeouts = self.timers.find_timeouts(filter(self._run.is_present, clients), limit_s)
        if timeouts and not (self._run.is_finished or check_departures(self._run, timeouts)):
            self.depart_clients({client: timeout.reason for client, timeout in timeouts.items()})

    def _readmit_client(self, client: int, on_return: Callable[[int], None], may_reselect: bool) -> None:
        """Propose the return of `client`.

        Only a `RowChanges` action `may_reselect` the planned windows, or change the horizon.
        """
        if self._get_returnable_allocation(client) is None:
            return
        if drop := plan_missed_drop(self._run, client):
            self._proposer.propose(drop)
        total_steps = compute_return_horizon(self._run, client)
        command = plan_keeping_return(self._run, client, self._propose_block)
        if command and not total_steps:  # Other rates would change a sealed window's sum.
            self._propose_return(command, True, on_return)
        elif (command := command or plan_reselecting_return(self._run, client, self._propose_block)) is None:
            self._returning_clients.add(client)
            self._postponed_returns[client] = self._get_progress()
        elif may_reselect:
            self._propose_return(replace(command, total_steps=total_steps), False, on_return)
        else:
            self._changes.submit_change(lambda: self._readmit_client(client, on_return, may_reselect=True))

    def _get_progress(self) -> tuple[int, int]:
        return self._run.step_count, self._run.get_remaining_samples()

    def _propose_return(
        self, command: commands.ReadmitClient, keeps_planned_windows: bool, on_return: Callable[[int], None]
    ) -> None:
        self._changes.propose_return(command, keeps_planned_windows)
        self.timers.record_progress(command.client)
        on_return(command.client)

    def _may_return(self, client: int, reason: commands.DepartureReason) -> bool:
        """A client that keeps failing while it is connected must not cost one timeout after another."""
        run = self._run
        if reason in ("accepted", "announced") and not run.is_present(client):
            return run.departures[client].may_return
        if reason in ("no_contact", "accepted") and client in self.blocked_clients:
            reason = "no_progress"
        if reason == "no_progress" or (reason == "accepted" and client in self._sessions):
            has_defect = client in self.problems and client not in self.outage_clients
            return not (has_defect or (run.epoch and client in run.epoch.returned_clients))
        return reason != "wrong_layout"

    def _get_returnable_allocation(self, client: int) -> Allocation | None:
        run = self._run
        departure = run.departures.get(client)
        allocation = run.epoch.get_allocation(client) if run.epoch else None
        return allocation if departure and departure.may_return and run.accepts_returns else None

    def _notify_departed(self, client: int) -> None:
        departure = self._run.departures[client]

        def notify() -> None:
            detail = (
                f"{departure.reason} after step {departure.step}; {departure.dropped_samples} samples dropped"
            )
            self._sessions.send_request(client, wire.Departed(detail))
            self.offer_return(client)

        self._proposer.call_when_committed(notify)


def build_departure(
    run: RunState,
    client: int,
    reason: commands.DepartureReason,
    may_return: bool,
    detail: str = "",
    sample_count: int | None = None,
) -> commands.Departure:
    is_member = run.epoch is not None and run.epoch.get_allocation(client) is not None
    has_samples = is_member and client not in run.departures
    dropped_samples = int(run.epoch.sampler.get_unused_counts()[client]) if run.epoch and has_samples else 0
    last_known_count = None
    if sample_count is None and client not in run.max_sample_counts:
        last_known_count = run.earlier_max_sample_counts.get(client)
        detail = detail or (
            "its sample count is unknown"
            if last_known_count is None
            else f"it last reported {last_known_count:,} samples"
        )
    return commands.Departure(
        client, reason, run.step_count, dropped_samples, may_return, detail, sample_count, last_known_count
    )


def is_excluded_by_operator(departure: commands.Departure | None) -> bool:
    return departure is not None and departure.is_exclusion


def _counts_on_client(run: RunState, client: int) -> bool:
    """Return whether `run` would await `client`, or the drop guard would count its absence."""
    return (
        run.is_present(client)
        or client in run.inventories
        or client in run.recounts
        or run.departures[client].reason in commands.GUARDED_REASONS
    )
