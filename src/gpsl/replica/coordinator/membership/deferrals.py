"""The leader's decision to defer silent clients. `gpsl.sampling.deferral` limits how long that may last."""

import functools

from gpsl.ledger.commands import DeferClients
from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import SILENT_HEARTBEAT_LIMIT, get_heartbeat_interval_s
from gpsl.replica.coordinator.membership.drop_guard import check_departures
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.membership.timeouts import ClientTimers
from gpsl.replica.coordinator.step.pipeline import Pipeline
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.sampling.deferral import may_defer_client

SUSPECT_HEARTBEATS = 1.5
"""The heartbeat intervals of silence after which large windows stop training, and the drop guard counts the
client."""
MIN_TIMEOUT_HEARTBEATS = 2.5
"""Contact is known only to a heartbeat interval at each end of an outage."""
FIRST_SESSION_HEARTBEATS = SILENT_HEARTBEAT_LIMIT + 3
"""A healthy client may need this long to replace its dead connection to a restarted or resumed replica."""


class Deferrals:
    def __init__(
        self, run: RunState, changes: RowChanges, sessions: Sessions, arbiter: SessionArbiter
    ) -> None:
        """`run` is the proposed state."""
        self._run = run
        self._changes = changes
        self._sessions = sessions
        self._arbiter = arbiter
        self._last_deferrals: dict[int, tuple[int, int]] = {}
        """Each client's progress at its last deferral. Without more it times out, and does not leave and
        return for ever."""

    def defer_silent_clients(self, pipeline: Pipeline, timers: ClientTimers) -> None:
        cluster = self._run.settings.cluster
        clients = (
            pipeline.get_awaited_clients() if cluster.silence_timeout_s < cluster.departure_timeout_s else ()
        )
        suspects = timers.find_silent_clients(
            clients, SUSPECT_HEARTBEATS * get_heartbeat_interval_s(cluster.departure_timeout_s)
        )
        pipeline.set_silent_clients(suspects)
        sessions = self._sessions  # The change itself may abort a session, which must not postpone it.
        connecting_clients = {
            c for c in suspects if c in sessions.aborted_clients or not sessions.has_joined(c)
        }
        find_clients = functools.partial(self._find_due_clients, suspects, connecting_clients, timers)
        if self._changes.is_idle and find_clients():
            self._changes.submit_change(lambda: self._propose_deferral(find_clients()))

    def _propose_deferral(self, clients: list[int]) -> None:
        if clients:
            self._last_deferrals |= {client: self._get_progress(client) for client in clients}
            self._changes.propose_change(DeferClients(clients, self._changes.build_invalidated_range()))

    def _find_due_clients(
        self, suspects: list[int], connecting_clients: set[int], timers: ClientTimers
    ) -> list[int]:
        if (run := self._run).pending_epoch or run.is_finished:
            return []
        clients = [
            client for client in suspects if self._is_due(client, client in connecting_clients, timers)
        ]
        return clients if clients and not check_departures(run, {*suspects, *run.deferrals}) else []

    def _is_due(self, client: int, is_connecting: bool, timers: ClientTimers) -> bool:
        run, cluster = self._run, self._run.settings.cluster
        assert run.epoch
        if client in self._arbiter.get_conflicting_clients():
            return False  # It is silent only between two refused attempts to join.
        interval_s = get_heartbeat_interval_s(cluster.departure_timeout_s)
        if timers.time_since_pause_s < FIRST_SESSION_HEARTBEATS * interval_s:
            return False
        min_timeout_s = interval_s * (FIRST_SESSION_HEARTBEATS if is_connecting else MIN_TIMEOUT_HEARTBEATS)
        if not timers.find_silent_clients([client], max(cluster.silence_timeout_s, min_timeout_s)):
            return False
        row_count = (run.list_planned_steps()[1] - run.step_count) * run.settings.training.batch_size
        has_progressed = self._last_deferrals.get(client) != self._get_progress(client)
        return has_progressed and may_defer_client(run.epoch.sampler, client, row_count)

    def _get_progress(self, client: int) -> tuple[int, int]:
        assert self._run.epoch
        used_counts = self._run.epoch.sampler.used_counts
        return self._run.epoch.index, int(used_counts[client])
