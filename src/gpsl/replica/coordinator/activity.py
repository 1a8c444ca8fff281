"""Measures for how long training waits for each client, and its traffic. No I/O.

Training waits while the trainer has no window. That time is sampled at each tick, and divided among the
clients that the next commit lacks. The figures reach the ledger periodically and whenever training stops, so
a failover loses those of the last interval.
"""

from collections.abc import Callable, Collection

from gpsl.ledger.commands import ClientActivity, LeadSummary, RecordActivity, add_activities
from gpsl.replica.coordinator.environment import Environment, broadcast_command
from gpsl.replica.coordinator.proposer import Proposer
from gpsl.replica.messages.gateway_messages import ClientTraffic, ReportTraffic
from gpsl.transport.silence import MAX_TICK_S

TRAFFIC_INTERVAL_S = 2.0
RECORD_INTERVAL_S = 300.0


class ActivityRecorder:
    def __init__(
        self,
        proposer: Proposer,
        environment: Environment,
        take_lead_summary: Callable[[], LeadSummary | None] = lambda: None,
    ) -> None:
        self._take_lead_summary = take_lead_summary
        self._proposer = proposer
        self._environment = environment
        self._unrecorded: dict[int, ClientActivity] = {}
        self._sampled_at = self._polled_at = self._recorded_at = environment.get_time()
        self._pending_reply_count = 0
        self._is_training = self._is_record_due = False

    def get_totals(self) -> dict[int, ClientActivity]:
        """Return the figures of the whole run."""
        assert self._proposer.proposed.run
        totals = dict(self._proposer.proposed.run.activities)
        add_activities(totals, self._unrecorded.items())
        return totals

    def set_training(self, is_training: bool) -> None:
        if self._is_training and not is_training:
            self._is_record_due = True
            self._poll_traffic()
        self._is_training = is_training

    def handle_tick(self, blocking_clients: Collection[int]) -> None:
        now = self._environment.get_time()
        elapsed_s, self._sampled_at = min(now - self._sampled_at, MAX_TICK_S), now
        if blocking_clients:
            share = ClientActivity(elapsed_s / len(blocking_clients))
            add_activities(self._unrecorded, ((client, share) for client in blocking_clients))
        if self._is_training and now > self._polled_at + TRAFFIC_INTERVAL_S and not self._pending_reply_count:
            self._is_record_due = now > self._recorded_at + RECORD_INTERVAL_S
            self._poll_traffic()

    def handle_traffic(self, traffic: ClientTraffic) -> None:
        add_activities(self._unrecorded, traffic.activities.items())
        # The reply may be to the poll of an earlier term or run.
        self._pending_reply_count = max(0, self._pending_reply_count - 1)
        if self._is_record_due and not self._pending_reply_count:
            self._proposer.propose(RecordActivity(self._unrecorded, self._take_lead_summary()))
            self._unrecorded, self._is_record_due = {}, False
            self._recorded_at = self._environment.get_time()

    def _poll_traffic(self) -> None:
        self._polled_at = self._environment.get_time()
        self._pending_reply_count += self._environment.gateway_count
        broadcast_command(self._environment, ReportTraffic())
