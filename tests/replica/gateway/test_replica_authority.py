"""Only a member of the committed set is buffered for or served, and only once this replica knows that set."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from gpsl.consensus.interface import ConsensusStatus, ReplicasChanged
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.ledger.state import ClusterState
from gpsl.protocol import client_messages as wire
from gpsl.replica.coordinator.core import Coordinator
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.messages.copy_messages import MAX_INVENTORY_BYTES, InventoryUpdate
from gpsl.replica.messages.gateway_messages import Roster
from gpsl.replica.messages.store_messages import InventoryReceived
from gpsl.transport.tls import Identity
from tests.replica.gateway.test_gateway import EXPIRES_AT

BUNDLE_SET = ReplicaSet.from_addresses([ReplicaAddress(host) for host in "abc"])
COMMITTED_SET = replace(
    BUNDLE_SET,
    version=5,
    addresses={index: BUNDLE_SET.addresses[index] for index in (0, 1)},
    voter_ids=(0, 1),
    target_ids=(0, 1),
)


class RestartedReplica:
    def __init__(self):
        self.events, self.signer = [], Mock()
        self.gateway = Gateway(self.events.append, Mock(), Mock(), signer=self.signer, storage=Mock())
        environment = Mock(gateway_count=1, bundle_replicas=BUNDLE_SET, get_time=lambda: 0.0)
        environment.send_to_gateway = lambda _, command: self.gateway.handle_command(command)
        self._coordinator = Coordinator(0, ClusterState(), [], environment)
        self._coordinator.process_changes()

    def deliver_outputs(self, *outputs):
        for output in outputs:
            self._coordinator.handle_consensus_output(output)
            self._coordinator.process_changes()

    def connect_peer(self, name, role="replica"):
        return self.gateway.add_peer(Identity(role, name, 1), b"", EXPIRES_AT, Mock())

    def is_served(self, name):
        peer = self.connect_peer(name)
        self.events.clear()
        self.gateway.handle_peer_message(peer, InventoryUpdate(b""))
        is_served = self.events == [InventoryReceived(int(name), b"")]
        assert peer.channel.set_max_frame_bytes.called == is_served != peer.channel.abort.called
        return is_served


def test_no_replica_is_served_before_the_recovery_and_no_removed_one_after_it():
    replica = RestartedReplica()
    assert not replica.is_served("2")
    replica.deliver_outputs(ConsensusStatus("recovering", 1, None))
    assert not replica.is_served("2")
    replica.deliver_outputs(ReplicasChanged(COMMITTED_SET), ConsensusStatus("follower", 1, 1))
    assert [replica.is_served(name) for name in "127"] == [True, False, False]


def test_an_open_connection_follows_the_membership_of_its_replica():
    replica = RestartedReplica()
    channel = replica.connect_peer("2").channel
    replica.gateway.handle_command(Roster([], 300.0, BUNDLE_SET))
    channel.set_max_frame_bytes.assert_called_once_with(MAX_INVENTORY_BYTES)
    assert not channel.abort.called
    replica.gateway.handle_command(Roster([], 300.0, COMMITTED_SET))
    assert channel.abort.called


@pytest.mark.parametrize(("signer_id", "is_counted"), [(1, True), (2, False)])
def test_a_revocation_list_is_judged_by_the_committed_set(signer_id, is_counted):
    replica = RestartedReplica()
    replica.signer.find_signing_replica.return_value = signer_id
    hello = replace(wire.HELLO, revocations=[Mock(revocations=["revocation"])])
    replica.gateway.handle_peer_message(replica.connect_peer("North", "client"), hello)
    replica.deliver_outputs(ReplicasChanged(COMMITTED_SET), ConsensusStatus("follower", 1, 1))
    assert bool(replica.events) == is_counted
