"""The leader's decisions on departures and returns."""

import logging
from collections.abc import Callable, Mapping

import numpy as np

from gpsl.coordinator.drop_guard import GuardedLoss, check_departures
from gpsl.coordinator.proposer import Proposer
from gpsl.coordinator.sessions import Sessions
from gpsl.coordinator.timeouts import ClientTimers
from gpsl.errors import SAMPLE_LIST_CHANGED
from gpsl.ledger import commands
from gpsl.ledger.commands import Allocation
from gpsl.ledger.run_state import RunState
from gpsl.protocol import client_messages as wire
from gpsl.sampling.draws import draw_return_offsets
from gpsl.sampling.permutation import INDEX_DTYPE

logger = logging.getLogger(__name__)

SUSPECT_FRACTION = 0.5
"""The drop guard counts clients this far into their timeout, so an outage is judged as a whole."""


class Membership:
    def __init__(
        self, run: RunState, proposer: Proposer, sessions: Sessions, on_change: Callable[[], None], now: float
    ) -> None:
        """`run` is the proposed state. `on_change` must discard all speculative work."""
        self.timers = ClientTimers(now)
        self.problems: dict[int, str] = {}
        """The last problem of each client that has not completed a window since."""
        self.guarded_loss: GuardedLoss | None = None
        self.guarded_clients: list[int] = []
        self.boundary_failures: set[tuple[int, int]] = set()
        """Pairs of epoch and client that timed out in that epoch's boundary step. The head draw would
        choose the client again, so it waits for the epoch after."""
        self.outage_clients: set[int] = set()
        """The clients whose last problem was an outage."""
        self._run = run
        self._proposer = proposer
        self._sessions = sessions
        self._on_change = on_change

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

    def report_problem(self, client: int, detail: str, is_outage: bool = False) -> None:
        if self.problems.get(client) != detail:
            logger.warning("client %r cannot serve: %s", self._proposer.proposed.clients[client].name, detail)
        self.problems[client] = detail
        (self.outage_clients.add if is_outage else self.outage_clients.discard)(client)

    def depart_clients(
        self,
        reasons: Mapping[int, commands.DepartureReason],
        sample_counts: Mapping[int, int] = {},
        operator: str = "",
    ) -> None:
        """`sample_counts` has the answers to the current inventory round."""
        run, departures = self._run, []
        for client, reason in sorted(reasons.items()):
            if run.opening and reason in (*commands.TIMEOUT_REASONS, "accepted"):
                self.boundary_failures.add((run.opening.epoch, client))
            may_return, detail = self._may_return(client, reason), self.problems.get(client, "")
            departures.append(
                build_departure(run, client, reason, may_return, detail, sample_counts.get(client))
            )
        self._proposer.propose(commands.DepartClients(departures), operator=operator)
        self._on_change()
        for client in reasons:
            self._notify_departed(client)

    def accept_absences(self, clients: list[int], sample_counts: Mapping[int, int], operator: str) -> None:
        """Depart `clients` on an operator's order, except those that the drop guard does not count."""
        run = self._run
        reasons: dict[int, commands.DepartureReason] = {
            client: "accepted"
            for client in clients
            if run.is_present(client) or run.departures[client].reason in commands.GUARDED_REASONS
        }
        if reasons:
            self.guarded_loss, self.guarded_clients = None, []
            self.timers.restart_timers()
            self.depart_clients(reasons, sample_counts, operator)

    def handle_leave(self, client: int, leave: wire.Leave, has_inventory: bool) -> None:
        """`has_inventory` says whether the current inventory round holds an answer of `client`."""
        if self._run.is_present(client) and not self._run.is_finished:
            if leave.reason in commands.GUARDED_REASONS and check_departures(self._run, [client]):
                # It tries again, and unless its data is restored it times out.
                self.report_problem(client, SAMPLE_LIST_CHANGED, is_outage=True)
            else:
                self.depart_clients({client: leave.reason})
        elif leave.reason == "announced":
            if has_inventory:
                self._on_change()
            self._proposer.call_when_committed(
                lambda: self._sessions.send_request(client, wire.Departed("announced"))
            )

    def offer_return(self, client: int) -> None:
        """A client that the pending epoch counts on gets no offer, whose failure would discard its work."""
        if not self._run.is_present(client) and (allocation := self._get_returnable_allocation(client)):
            self._sessions.send_request(client, wire.ReturnOffer(allocation))

    def readmit_client(self, client: int) -> None:
        run = self._run
        if run.epoch is None or self._get_returnable_allocation(client) is None:
            return
        schedule = run.epoch.schedule
        offsets = draw_return_offsets(
            len(schedule.sequence),
            int(schedule.skipped_counts[client]),
            run.settings.training.get_order_seed(),
            run.step_count,
            client,
        )
        self._proposer.propose(
            commands.ReadmitClient(client, run.step_count, offsets.astype(INDEX_DTYPE).tobytes())
        )
        self.timers.record_progress(client)
        self._on_change()

    def drop_samples(self, errors: Mapping[tuple[int, int], str]) -> None:
        """Drop unreadable samples. `errors` has the kind of error for each pair of client and position."""
        groups: dict[tuple[int, str], list[int]] = {}
        for (client, position), detail in sorted(errors.items()):
            groups.setdefault((client, detail), []).append(position)
        for (client, detail), positions in groups.items():
            self._proposer.propose(commands.DropSamples(client, self._run.step_count, positions, detail))
        self._on_change()

    def void_opening(self, client: int, detail: str) -> None:
        """Redraw the pending epoch's head, in which `client` has an unreadable sample."""
        self._proposer.propose(commands.VoidOpening(client, detail))
        self._on_change()

    def check_timeouts(self, now: float, awaited_clients: set[int] | None) -> list[int]:
        """Depart the clients that timed out, if the guard allows. Return those that had departed before."""
        run, timeout_s = self._run, self._run.settings.cluster.departure_timeout_s
        self.timers.advance_time(now, awaited_clients, timeout_s)
        needed_clients = set(awaited_clients or ())
        if run.epoch:
            needed_clients.update(np.flatnonzero(run.epoch.schedule.get_remaining_counts()).tolist())
        timeouts = self.timers.find_timeouts(needed_clients, SUSPECT_FRACTION * timeout_s)
        suspects = set(filter(run.is_present, timeouts))
        # Contact is known only to a heartbeat interval at each end of an outage.
        limit_s = timeout_s + 2 * wire.get_heartbeat_interval_s(timeout_s)
        expired = {client for client, timeout in timeouts.items() if timeout.elapsed_s >= limit_s}
        departed_before, expired = sorted(expired - suspects), expired & suspects
        loss = check_departures(run, suspects) if expired else None
        if loss and not self.guarded_loss:
            logger.error("%s", loss.reason)
        if self.guarded_loss and not loss:
            # An outage is ending, or the operator has acted. The last clients get time to reconnect too.
            for client in suspects:
                self.timers.record_progress(client)
            expired = set()
        self.guarded_clients = sorted(expired) if loss else []
        self.guarded_loss = loss and loss._replace(
            absent_clients=set(loss.absent_clients) - suspects | expired
        )
        if expired and not loss:
            self.depart_clients({client: timeouts[client].reason for client in expired})
        return departed_before

    def _may_return(self, client: int, reason: commands.DepartureReason) -> bool:
        """A client that keeps failing while it is connected must not cost one timeout after another."""
        run = self._run
        if reason == "accepted" and not run.is_present(client):
            return run.departures[client].may_return
        if reason == "no_progress" or (reason == "accepted" and client in self._sessions):
            has_defect = client in self.problems and client not in self.outage_clients
            return not (has_defect or (run.epoch and client in run.epoch.returned_clients))
        return reason != "wrong_layout"

    def _get_returnable_allocation(self, client: int) -> Allocation | None:
        run = self._run
        departure = run.departures.get(client)
        allocation = run.epoch.get_allocation(client) if run.epoch else None
        if departure and departure.may_return and allocation and run.epoch and not run.is_finished:
            return allocation if run.epoch.schedule.can_readmit(client) else None
        return None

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
    dropped_samples = int(run.epoch.schedule.get_remaining_counts()[client]) if run.epoch and is_member else 0
    if sample_count is None and client not in run.holdings and not detail:
        detail = "its sample count is unknown"
    return commands.Departure(
        client, reason, run.step_count, dropped_samples, may_return, detail, sample_count
    )


def is_excluded_by_operator(departure: commands.Departure | None) -> bool:
    """Return whether an operator has dropped the client and not added it again."""
    return departure is not None and departure.reason in ("operator", "revoked") and not departure.may_return
