"""Asks a client that has uploaded an epoch for its next inventory and its validation rows."""

from gpsl.replica.coordinator.environment import Environment
from gpsl.replica.coordinator.epoch.recorder import InventoryRecorder
from gpsl.replica.coordinator.membership.sessions import Sessions
from gpsl.replica.coordinator.prefetch.prefetcher import Prefetcher
from gpsl.replica.coordinator.prefetch.validation_uploads import ValidationUploader
from gpsl.replica.coordinator.proposer import Proposer

SCAN_INTERVAL_S = 2.0
"""Between two checks of all clients. One whose upload has advanced is checked in the next tick."""
SCANNED_CLIENTS_PER_S = 300
"""More clients lengthen that interval."""
MAX_CHECKS_PER_TICK = 256
"""A check takes about 0.1 ms, and thousands of clients may be due at once. The others keep their turn."""


class Lookahead:
    def __init__(
        self,
        proposer: Proposer,
        prefetcher: Prefetcher,
        recorder: InventoryRecorder,
        sessions: Sessions,
        environment: Environment,
        has_validation: bool,
    ) -> None:
        assert proposer.committed.run
        self.validation = ValidationUploader(proposer, prefetcher.store, sessions, environment)
        self._state = proposer.committed
        self._run = proposer.committed.run
        self._stores_validation_rows = has_validation and self._run.settings.training.max_prefetch_bytes > 0
        self._prefetcher = prefetcher
        self._recorder = recorder
        self._sessions = sessions
        self._due_clients: dict[int, None] = {}
        self._next_scan_at = 0.0

    def handle_session_opened(self, client: int) -> None:
        self.validation.cancel_upload(client)
        self._due_clients[client] = None

    def handle_transfer_event(self, client: int) -> None:
        self.validation.advance_upload(client)
        self._due_clients[client] = None

    def replace_validation_rows(self, client: int) -> None:
        self.validation.delete_uploads(client)
        self._due_clients[client] = None

    def owes_data(self, client: int) -> bool:
        """Return whether the current epoch, or the step that ends it, still needs `client` online."""
        run, epoch = self._run, self._run.next_epoch_index
        return self._prefetcher.owes_rows(client) or (
            epoch <= run.settings.training.epochs and run.get_inventory(client, epoch) is None
        )

    def handle_tick(self, now: float) -> None:
        self.validation.handle_tick()
        if not self._prefetcher.is_active:
            return
        if now >= self._next_scan_at:
            client_count = len(self._state.clients)
            self._next_scan_at = now + max(SCAN_INTERVAL_S, client_count / SCANNED_CLIENTS_PER_S)
            self._due_clients |= dict.fromkeys(range(client_count))
        due_clients = [c for c in self._due_clients if c in self._sessions and c not in self._run.departures]
        clients = sorted(due_clients[:MAX_CHECKS_PER_TICK])
        self._recorder.request_next_inventories(clients, self._prefetcher.has_uploaded_epoch)
        waiting_clients = [client for client in clients if not self._request_validation_rows(client)]
        self._due_clients = dict.fromkeys(due_clients[MAX_CHECKS_PER_TICK:] + waiting_clients)

    def _request_validation_rows(self, client: int) -> bool:
        """Return False if the request must wait for other uploads."""
        run, weights = self._run, self._prefetcher.final_weights
        if not (self._stores_validation_rows and weights):
            return True
        allocations = [
            run.epoch.get_allocation(client) if run.epoch else None,
            *run.list_future_allocations(client),
        ]
        last_allocation = None
        for allocation in filter(None, allocations):
            if not self._prefetcher.has_uploaded_epoch(client, allocation.epoch):
                break
            last_allocation = allocation
        return last_allocation is None or self.validation.begin_upload(client, last_allocation, weights)
