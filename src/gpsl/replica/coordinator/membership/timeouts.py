"""Departure timeouts. Time without a leader does not count.

Rules:
- A client has a timer for its silence, and one for the time that a request has waited for it.
- Completed loads do not count as waiting, up to `MAX_LOAD_TIMEOUTS`, except those between two problems.
  Only a reply renews that limit. A failover does not.
- The timers of a client do not run outside its own hours.
- No timer runs outside the run's hours, and each continues afterwards. Their end discards the open requests,
  so a client that has replied during them keeps only the part of its wait in which it was silent.
  Rows that it sends again for the same window do not cancel the wait of earlier periods.
- A pause of the run suspends the timers too. It discards the open requests, so a client's next contact
  restarts its wait.
- A failover restarts a timer that the client has reset during the ending term.
- The next leader inherits any other timer, so failovers cannot postpone a departure for ever. The client
  keeps half of the time that it had left when the ending term began, to reconnect and to start again.
"""

from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple

from gpsl.ledger.commands import RecordTimers
from gpsl.protocol.client_messages import get_heartbeat_interval_s
from gpsl.replica.coordinator.membership.transfer_attempts import TransferAttempts
from gpsl.replica.coordinator.proposer import Proposer

MAX_TICK_FRACTION = 0.01
MIN_TICK_LIMIT_S = 0.25
"""A longer interval between ticks means that the leader itself was paused, which is no client's fault."""
RESTART_PAUSE_FRACTION = 0.1
MIN_RESTART_PAUSE_S = 1.0
"""A pause this long counts as a failover: clients may have returned unheard."""
MIN_RECORD_INTERVAL_S = 1.0
RECORD_INTERVAL_FRACTION = 0.25
"""Of the term's duration so far. A failover loses at most this share of a term."""
MAX_LOAD_TIMEOUTS = 5
"""The load time that is excluded between two replies of a client, in multiples of `departure_timeout_s`."""
MIN_LOAD_LIMIT_S = 150.0
"""The minimum of that time: a client may list each of its two datasets for 60 s, at any timeout."""
MAX_RETURN_WAIT_S = 300.0
"""How long each period of the run's hours awaits a departed client whose timeout has passed."""


class Timeout(NamedTuple):
    reason: Literal["no_contact", "no_progress"]
    elapsed_s: float


def get_departure_limit_s(timeout_s: float) -> float:
    """Contact is known only to a heartbeat interval at each end of an outage."""
    return timeout_s + 2 * get_heartbeat_interval_s(timeout_s)


class _TimerSet:
    """One timer for each client, during one term."""

    def __init__(self, inherited_s: dict[int, float]) -> None:
        self.start_times: dict[int, float] = {}
        self._inherited_s = dict(inherited_s)
        self._reset_clients: set[int] = set()

    def reset_timer(self, client: int) -> None:
        self.start_times.pop(client, None)
        self._inherited_s.pop(client, None)
        self._reset_clients.add(client)

    def has_timer(self, client: int) -> bool:
        return client in self.start_times or client in self._inherited_s

    def was_reset(self, client: int) -> bool:
        return client in self._reset_clients

    def exclude_time(self, clients: Iterable[int], duration_s: float) -> None:
        for client in self.start_times.keys() & clients:
            self.start_times[client] += duration_s

    def reduce_inherited_time(self, client: int, duration_s: float) -> None:
        if duration_s > 0 and client in self._inherited_s:
            self._inherited_s[client] = max(0.0, self._inherited_s[client] - duration_s)

    def get_elapsed_s(self, client: int, now: float) -> float:
        return now - self.start_times.get(client, now) + self._inherited_s.get(client, 0.0)

    def get_all_elapsed_s(self, now: float) -> dict[int, float]:
        return {c: self.get_elapsed_s(c, now) for c in sorted({*self.start_times, *self._inherited_s})}

    def find_expired_clients(self, now: float, timeout_s: float) -> set[int]:
        """Every tick calls this, so it avoids a function call for each client."""
        clients = {client for client, time in self.start_times.items() if now - time >= timeout_s}
        return clients | {c for c in self._inherited_s if self.get_elapsed_s(c, now) >= timeout_s}

    def get_inheritable_s(self, now: float, limit_s: float) -> dict[int, float]:
        """An expired timer restarts: the drop guard has postponed that departure, not a failover."""
        return {
            client: min(elapsed_s, (self._inherited_s.get(client, 0.0) + limit_s) / 2)
            for client in sorted({*self.start_times, *self._inherited_s} - self._reset_clients)
            if 0 < (elapsed_s := self.get_elapsed_s(client, now)) < limit_s
        }


class ClientTimers:
    def __init__(self, now: float, inherited: RecordTimers | None = None) -> None:
        self.suspended_clients: Iterable[int] = ()
        self.transfers = TransferAttempts()
        self._last_tick = now
        self._excluded_load_s = dict(inherited.excluded_load_s) if inherited else {}
        self._revocable_load_s: dict[int, float] = {}
        """What has been excluded since a client's problem, which it has not overcome yet."""
        self._answered_windows: dict[int, int] = {}
        """The highest window whose rows each client has sent."""
        self._paused_clients: set[int] = set()
        """Those whose wait began before a pause of the run, and that have had no contact since."""
        self._begin_term(inherited or RecordTimers())

    def record_contact(self, client: int) -> None:
        self._silence.reset_timer(client)
        self._silence.start_times[client] = self._elapsed_s
        if client in self._paused_clients:
            self._paused_clients.remove(client)
            self.record_progress(client)

    def record_progress(self, client: int) -> None:
        self._restart_wait(client)
        self._waits.reset_timer(client)

    def record_rows(self, client: int, window: int) -> None:
        """A client that fails only its backward pass answers the forward request of each new attempt."""
        if window > self._answered_windows.get(client, -1):
            self._answered_windows[client] = window
            self.record_progress(client)
        else:
            self._restart_wait(client)

    def record_load(self, client: int, duration_s: float, timeout_s: float) -> None:
        self.record_contact(client)
        excluded_s = self._excluded_load_s.get(client, 0.0)
        duration_s = min(max(MAX_LOAD_TIMEOUTS * timeout_s, MIN_LOAD_LIMIT_S) - excluded_s, duration_s)
        self._waits.reduce_inherited_time(client, duration_s - self._elapsed_s)  # The part before this term.
        if duration_s > 0 and self._waits.has_timer(client):
            self._excluded_load_s[client] = excluded_s + duration_s
            if client in self._revocable_load_s:
                waiting_s = self._elapsed_s - self._waits.start_times.get(client, self._elapsed_s)
                self._revocable_load_s[client] += min(duration_s, waiting_s)
            self.exclude_wait(client, duration_s)

    def record_problem(self, client: int) -> None:
        """A client that loads and fails again and again must not get the timeout of one that only loads."""
        revoked_s = self._revocable_load_s.get(client, 0.0)
        self._revocable_load_s[client] = 0.0
        if client in self._waits.start_times:
            self._waits.start_times[client] -= revoked_s

    def exclude_wait(self, client: int, duration_s: float) -> None:
        """The leader has held the client's transfers back for `duration_s`."""
        if client in (start_times := self._waits.start_times):
            start_times[client] = min(start_times[client] + duration_s, self._elapsed_s)

    def restart_timers(self) -> None:
        self._begin_term(RecordTimers())

    def restart_progress_timers(self) -> None:
        self._waits = _TimerSet({})
        self._revocable_load_s.clear()

    def suspend_timers(self, now: float, offline_clients: Collection[int], timeout_s: float) -> None:
        """Call it instead of `advance_time` outside the run's hours.

        The departed `offline_clients` get `MAX_RETURN_WAIT_S` more, as they may start with the next period.
        """
        self._last_tick = now
        if not (self._elapsed_s or offline_clients):
            return
        silent_s, waiting_s = (t.get_all_elapsed_s(self._elapsed_s) for t in (self._silence, self._waits))
        for client in filter(self._waits.was_reset, waiting_s):
            waiting_s[client] = min(waiting_s[client], silent_s.get(client, 0.0))
        max_elapsed_s = max(0.0, timeout_s - MAX_RETURN_WAIT_S)
        for durations in (silent_s, waiting_s):
            durations |= {c: min(durations[c], max_elapsed_s) for c in durations.keys() & offline_clients}
        awaited_clients = list(self._waits.start_times)
        self._begin_term(RecordTimers(silent_s, waiting_s))
        self._waits.start_times = dict.fromkeys(awaited_clients, 0.0)

    def pause_timers(self, now: float, timeout_s: float) -> None:
        """Call it instead of `advance_time` while the run is paused."""
        self.suspend_timers(now, (), timeout_s)
        self._paused_clients = {*self._waits.get_all_elapsed_s(self._elapsed_s), *self._excluded_load_s}
        self.transfers = TransferAttempts()

    def advance_time(self, now: float, awaited_clients: Iterable[int] | None, timeout_s: float) -> None:
        """Run the progress timers of `awaited_clients`. None, between two attempts, suspends them."""
        if now - self._last_tick > max(RESTART_PAUSE_FRACTION * timeout_s, MIN_RESTART_PAUSE_S):
            self._begin_term(self._build_record(timeout_s))
        tick_s = min(now - self._last_tick, max(MAX_TICK_FRACTION * timeout_s, MIN_TICK_LIMIT_S))
        self._elapsed_s += tick_s
        for timers in (self._silence, self._waits):
            timers.exclude_time(self.suspended_clients, tick_s)
        self._last_tick = now
        start_times = self._waits.start_times
        if awaited_clients is None:
            self._waits.start_times = {client: time + tick_s for client, time in start_times.items()}
        else:
            self._waits.start_times = {c: start_times.get(c, self._elapsed_s) for c in awaited_clients}

    def find_awaited_clients(self, min_duration_s: float) -> set[int]:
        """Return the clients that are awaited now, and have been for `min_duration_s` without progress."""
        return self._waits.start_times.keys() & self._waits.find_expired_clients(
            self._elapsed_s, min_duration_s
        )

    def find_timeouts(self, clients: Iterable[int], timeout_s: float) -> dict[int, Timeout]:
        timeouts, now, clients = {}, self._elapsed_s, set(clients)
        self._silence.start_times |= dict.fromkeys(clients.difference(self._silence.start_times), now)
        silent_clients = self._silence.find_expired_clients(now, timeout_s)
        for client in clients & (silent_clients | self._waits.find_expired_clients(now, timeout_s)):
            silent_s = self._silence.get_elapsed_s(client, now)
            waiting_s = self._waits.get_elapsed_s(client, now) if client in self._waits.start_times else 0.0
            if max(silent_s, waiting_s) >= timeout_s:
                # A client that fell silent upon a request has its last contact reported after that request.
                is_silent = silent_s >= timeout_s - 2 * get_heartbeat_interval_s(timeout_s)
                reason: Literal["no_contact", "no_progress"] = "no_contact" if is_silent else "no_progress"
                timeouts[client] = Timeout(reason, max(silent_s, waiting_s))
        return timeouts

    def propose_record(
        self,
        proposer: Proposer,
        offline_clients: Iterable[int] = (),
        outages: Iterable[tuple[int, int, float]] = (),
        guarded_clients: Collection[int] = (),
        blocked_clients: Collection[int] = (),
    ) -> None:
        """Keep the timers in the ledger current. One that has been reset is removed at once."""
        run = proposer.proposed.run
        assert run
        is_due = self._elapsed_s >= self._next_record_at
        if not (is_due or guarded_clients or blocked_clients) and run.timers == RecordTimers():
            return
        record = self._build_record(run.settings.cluster.departure_timeout_s)
        record.outages.extend(outages)
        record.guarded_clients.extend(guarded_clients)
        record.blocked_clients.extend(sorted(blocked_clients))
        for client in offline_clients:
            record.silent_s.pop(client, None)
            record.waiting_s.pop(client, None)
        has_reset = (
            run.timers.silent_s.keys() - record.silent_s
            or run.timers.waiting_s.keys() - record.waiting_s
            or run.timers.excluded_load_s.keys() - record.excluded_load_s
        )
        has_other_clients = (
            record.guarded_clients != run.timers.guarded_clients
            or record.blocked_clients != run.timers.blocked_clients
        )
        if record != run.timers and (is_due or has_reset or has_other_clients):
            proposer.propose(record)
        if is_due:
            self._next_record_at += max(MIN_RECORD_INTERVAL_S, RECORD_INTERVAL_FRACTION * self._elapsed_s)

    def _restart_wait(self, client: int) -> None:
        """The inherited time stays."""
        self.record_contact(client)
        self.transfers.record_reply(client)
        self._waits.start_times.pop(client, None)
        self._excluded_load_s.pop(client, None)
        self._revocable_load_s.pop(client, None)

    def _begin_term(self, inherited: RecordTimers) -> None:
        self._elapsed_s, self._next_record_at = 0.0, MIN_RECORD_INTERVAL_S
        self._revocable_load_s.clear()
        self._silence, self._waits = _TimerSet(inherited.silent_s), _TimerSet(inherited.waiting_s)

    def _build_record(self, timeout_s: float) -> RecordTimers:
        arguments = self._elapsed_s, get_departure_limit_s(timeout_s)
        return RecordTimers(
            self._silence.get_inheritable_s(*arguments),
            self._waits.get_inheritable_s(*arguments),
            dict(self._excluded_load_s),
        )
