"""Admits a departed client that is back to the epoch whose opening it has missed.

It takes its inventory alone, becomes an absent member, and then returns like any other. A client with other
tensor types, or with a shortfall that the drop guard refuses, is asked again after a while.
"""

from collections.abc import Callable

from msgspec.structs import replace

from gpsl.consensus.interface import MAX_PAYLOAD_BYTES
from gpsl.protocol.client_messages import Inventory, InventoryRequest, get_heartbeat_interval_s
from gpsl.replica.coordinator.epoch.inventory import (
    build_allocation,
    build_split_context,
    collect_split_summaries,
    describe_layout_mismatch,
    get_current_limits,
)
from gpsl.replica.coordinator.epoch.opener import RECOUNT_HEARTBEATS
from gpsl.replica.coordinator.membership.departures import Membership, is_excluded_by_operator
from gpsl.replica.coordinator.membership.drop_guard import check_admission
from gpsl.replica.coordinator.membership.readmission import plan_admission
from gpsl.replica.coordinator.membership.session_arbiter import SessionArbiter
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.operator.continuation import extend_horizon
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.coordinator.step.row_changes import RowChanges
from gpsl.sampling.draws import MAX_POOL_SAMPLES

MAX_ADMITTED_SAMPLES = MAX_PAYLOAD_BYTES // 5
"""The most samples that one admission can add, since its entry holds 4 bytes for each later slot."""


class Admissions:
    def __init__(
        self,
        proposer: Proposer,
        sessions: Sessions,
        arbiter: SessionArbiter,
        changes: RowChanges,
        membership: Membership,
    ) -> None:
        assert proposer.proposed.run
        self._run = proposer.proposed.run
        self._proposer = proposer
        self._sessions = sessions
        self._arbiter = arbiter
        self._changes = changes
        self._membership = membership
        self._requests: dict[int, InventoryRequest] = {}
        self._inventories: dict[int, Inventory] = {}
        self._retry_times: dict[int, float] = {}
        self._now = 0.0
        self._has_queued_change = False

    def handle_session_opened(self, client: int) -> None:
        """A repeated request keeps its id, since a slow load can outlast its connection."""
        self._inventories.pop(client, None)
        if self._has_current_request(client):
            self._sessions.send_request(client, self._requests[client])
        else:
            self._request_inventory(client)

    def handle_tick(self, now: float) -> None:
        self._now = now
        for client in [client for client, time in self._retry_times.items() if time <= now]:
            del self._retry_times[client]
            self._requests.pop(client, None)  # With a new id, the client loads its dataset again.
        for client in self._run.departures:
            if client in self._sessions and not self._has_current_request(client):
                self._request_inventory(client)

    def add_inventory(self, client: int, inventory: Inventory) -> None:
        if client in self._requests and self._requests[client].request_id == inventory.request_id:
            self._inventories[client] = inventory

    def admit_clients(self, on_committed: Callable[[], None]) -> None:
        for client in sorted(self._inventories):
            if not self._has_current_request(client):
                del self._inventories[client]
                self._requests.pop(client, None)
            elif self._changes.is_idle and not self._has_queued_change:
                self._admit_client(client, on_committed, may_change_horizon=False)

    def _queue_admission(self, client: int, on_committed: Callable[[], None]) -> None:
        def admit_client() -> None:
            self._has_queued_change = False
            if client in self._inventories and self._has_current_request(client):
                self._admit_client(client, on_committed, may_change_horizon=True)

        self._has_queued_change = True
        self._changes.submit_change(admit_client)

    def _admit_client(self, client: int, on_committed: Callable[[], None], may_change_horizon: bool) -> None:
        """Propose the admission of `client`.

        Only a `RowChanges` action `may_change_horizon`: other rates would change a sealed window's sum.
        """
        if client in self._arbiter.get_conflicting_clients():
            return
        run, inventory = self._run, self._inventories[client]
        assert run.epoch
        if problem := self._check_inventory(client, inventory):
            del self._inventories[client]
            self._membership.report_problem(client, f"{problem}; retrying")
            interval_s = get_heartbeat_interval_s(run.settings.cluster.departure_timeout_s)
            self._retry_times[client] = self._now + RECOUNT_HEARTBEATS * interval_s
            return
        allocation = build_allocation(run, client, run.epoch.index, inventory, 0, *get_current_limits(run))
        command = extend_horizon(run, plan_admission(run, client, allocation))
        command = replace(command, split_summaries=collect_split_summaries({client: inventory}))
        if command.total_steps and not may_change_horizon:
            self._queue_admission(client, on_committed)
            return
        del self._inventories[client]
        self._changes.propose_return(command, keeps_planned_windows=not command.total_steps)
        self._proposer.call_when_committed(on_committed)
        self._membership.request_return(client)

    def _check_inventory(self, client: int, inventory: Inventory) -> str:
        run, sample_count = self._run, inventory.sample_count
        assert run.epoch and run.initialization
        if inventory.layout != run.initialization.layout and sample_count:
            return describe_layout_mismatch(inventory, run.initialization.layout)
        if check_admission(run, client, sample_count) or (
            run.max_sample_counts.get(client) and not sample_count
        ):
            max_count = run.max_sample_counts[client]
            return f"it lists only {sample_count} of the {max_count} samples that it had reported"
        max_count = min(MAX_ADMITTED_SAMPLES, MAX_POOL_SAMPLES - int(run.epoch.sampler.sample_counts.sum()))
        if sample_count > max_count:
            return f"it has {sample_count} samples, but at most {max_count} can enter this epoch"
        return ""

    def _has_current_request(self, client: int) -> bool:
        request, epoch = self._requests.get(client), self._run.epoch
        return bool(request and epoch and request.epoch == epoch.index and self._may_admit_client(client))

    def _request_inventory(self, client: int) -> None:
        if self._run.epoch and self._may_admit_client(client):
            self._inventories.pop(client, None)
            context = build_split_context(self._run, client, self._run.step_count)
            self._requests[client] = InventoryRequest(
                next(self._proposer.ids), self._run.epoch.index, None, [], context
            )
            self._sessions.send_request(client, self._requests[client])

    def _may_admit_client(self, client: int) -> bool:
        run, departure = self._run, self._run.departures.get(client)
        if departure is None or run.epoch is None or run.epoch.get_allocation(client):
            return False
        return (
            client < len(run.epoch.allocations)
            and run.accepts_returns
            and not run.pending_epoch
            and not is_excluded_by_operator(departure)
            and (departure.may_return or (run.epoch.index, client) not in self._membership.boundary_failures)
        )
