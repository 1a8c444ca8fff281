import msgspec
import pytest

from gpsl.consensus.interface import TransferLeadership
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.ledger.state import ClientEntry, ClusterState
from gpsl.replica.coordinator.health.reachability import TRANSFER_ROUND_COUNT, ReachabilityMonitor
from gpsl.replica.messages.replica_messages import ProbeReport


class RecordingEnvironment:
    bundle_replicas = ReplicaSet.from_addresses([ReplicaAddress(host) for host in "abc"])
    gateway_count = 0

    def __init__(self):
        self.now, self.requests = 0.0, []

    def get_time(self):
        return self.now

    def send_to_consensus(self, request):
        self.requests.append(request)


@pytest.mark.parametrize(
    ("get_session_count", "expected"),
    [(lambda _: 50, True), (lambda index: 50 + index % 2, True), (lambda index: index // 5, False)],
    ids=["constant", "one client flaps", "handshake backlog"],
)
def test_leader_that_misses_a_client_hands_over_unless_it_gains_sessions(get_session_count, expected):
    environment = RecordingEnvironment()
    monitor = ReachabilityMonitor(0, ClusterState(clients=[ClientEntry("a", [1])]), environment)
    for index in range(3 * TRANSFER_ROUND_COUNT):
        environment.now += 0.4
        monitor.handle_peer_payload(1, msgspec.msgpack.encode(ProbeReport([0], 0)))
        monitor.run_leader_round(1, [0], environment.now, get_session_count(index))
    assert any(isinstance(request, TransferLeadership) for request in environment.requests) is expected
