"""The leader's decision to defer silent clients. `gpsl.sampling.deferral` limits how long that may last."""

from collections.abc import Collection

from gpsl.coordinator.drop_guard import check_departures
from gpsl.coordinator.pipeline import Pipeline
from gpsl.coordinator.row_changes import RowChanges
from gpsl.coordinator.timeouts import ClientTimers
from gpsl.coordinator.window import Phase
from gpsl.ledger.commands import DeferClients
from gpsl.ledger.run_state import RunState
from gpsl.protocol.client_messages import SILENT_HEARTBEAT_LIMIT, get_heartbeat_interval_s
from gpsl.sampling.deferral import may_defer_client

MIN_SILENT_HEARTBEATS = 1.5
"""Contact is known only to a heartbeat interval."""
FIRST_SESSION_HEARTBEATS = SILENT_HEARTBEAT_LIMIT + 3
"""A healthy client may need this long to replace its dead connection to a restarted replica."""


def defer_silent_clients(
    run: RunState, pipeline: Pipeline, timers: ClientTimers, changes: RowChanges
) -> None:
    """`run` is the proposed state. The drop guard counts all silent clients, not only those that are due."""

    def find_due_clients(clients: Collection[int]) -> list[int]:
        assert run.epoch
        timeout_s = max(cluster.deferral_timeout_s, min_silence_s)
        row_count = (run.list_planned_steps()[1] - run.step_count) * run.settings.training.batch_size
        due_clients = [
            client
            for client in timers.find_silent_clients(clients, timeout_s)
            if may_defer_client(run.epoch.schedule, client, row_count)
            and (
                changes.sum_history.has_client(client)
                or timers.find_silent_clients([client], FIRST_SESSION_HEARTBEATS * interval_s)
            )
        ]
        is_allowed = due_clients and not (run.opening or run.is_finished)
        return due_clients if is_allowed and not check_departures(run, {*clients, *run.deferrals}) else []

    def propose_deferral() -> None:
        if clients := find_due_clients(silent_clients):
            changes.propose_change(DeferClients(clients, changes.build_withdrawal()))

    cluster = run.settings.cluster
    interval_s = get_heartbeat_interval_s(cluster.departure_timeout_s)
    min_silence_s = MIN_SILENT_HEARTBEATS * interval_s
    is_enabled = cluster.deferral_timeout_s < cluster.departure_timeout_s
    silent_clients = timers.find_silent_clients(
        pipeline.get_awaited_clients() if is_enabled else (), min_silence_s
    )
    pipeline.awaits_silent_client = any(
        window.phase is Phase.BACKWARD and not window.missing_clients.isdisjoint(silent_clients)
        for window in pipeline.windows.values()
    )
    if silent_clients and changes.is_idle and (clients := find_due_clients(silent_clients)):
        changes.submit_change(clients, propose_deferral)
