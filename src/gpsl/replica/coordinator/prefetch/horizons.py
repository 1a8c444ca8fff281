"""Divides the row store among the clients, according to their policies.

A client's *horizon* is the number of upcoming rows, of all clients, whose part it uploads.

Rules:
- Clients without hours keep at least half of the horizon that equal parts would give them, for their outages.
- Clients with hours get the rest, because their stored rows must last through their off hours.
- Clients that forbid storage share the leader's memory, so their horizon may be shorter.
"""

from collections.abc import Iterator

from gpsl.ledger.state import ClusterState
from gpsl.replica.coordinator.prefetch.lead import Target, UploadPlan
from gpsl.replica.coordinator.prefetch.store import RowStore
from gpsl.sampling.draws import Array


class ClientPlans:
    """The `UploadPlan` of each client. Clients with one horizon share one."""

    def __init__(self, state: ClusterState, store: RowStore, first_positions: Array | None) -> None:
        """`state` is the committed state. `first_positions` is as for `UploadPlan`."""
        run = state.run
        assert run
        self._clients, sample_counts = state.clients, run.max_sample_counts
        hours_count = memory_only_count = 0
        for client, sample_count in sample_counts.items():
            policy = state.clients[client].policy
            hours_count += sample_count * bool(policy.training_hours)
            memory_only_count += sample_count * (not policy.allows_row_storage)
        total_count = max(1, sum(sample_counts.values()))
        remaining_rows = (run.total_steps - run.step_count) * run.settings.training.batch_size
        self._horizons = divide_capacity(
            store.count_capacity_rows(), hours_count / total_count, remaining_rows
        )
        self._memory_horizon = max(self._horizons)
        if memory_only_count:
            self._memory_horizon = store.count_memory_only_rows() * total_count // memory_only_count
        horizons = {*self._horizons, *(min(horizon, self._memory_horizon) for horizon in self._horizons)}
        self._plans = {horizon: UploadPlan(run, horizon, first_positions) for horizon in horizons}
        self.row_count = self._plans[self._horizons[0]].row_count
        """That of the plan for a client with the default policy."""

    def iterate_targets(self, client: int) -> Iterator[Target]:
        policy = self._clients[client].policy
        horizon = self._horizons[bool(policy.training_hours)]
        if not policy.allows_row_storage:
            horizon = min(horizon, self._memory_horizon)
        return self._plans[horizon].iterate_targets(client)


def divide_capacity(capacity_rows: int, hours_share: float, remaining_rows: int) -> tuple[int, int]:
    """Return the horizons of the clients without and with hours, who have `hours_share` of the rows."""
    if capacity_rows >= remaining_rows or not 0 < hours_share < 1:
        return capacity_rows, capacity_rows
    horizon = min(remaining_rows, int(capacity_rows * (1 + 1 / hours_share) / 2))
    return int((capacity_rows - hours_share * horizon) / (1 - hours_share)), horizon
