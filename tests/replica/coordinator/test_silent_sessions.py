from unittest.mock import Mock

from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.replica.messages.gateway_messages import Roster
from tests.consensus.replica_sets import build_set
from tests.replica.gateway.test_gateway import (  # noqa: F401
    BEGIN_ATTEMPT,
    build_join,
    connect_client,
    events,
    gateway,
    send_weights,
)


def test_client_behind_a_one_way_failure_gets_no_window(gateway):  # noqa: F811
    """A request would hide the failure from the client, which would then time out before it reconnects."""
    silent, responsive = (connect_client(gateway, build_join(), name) for name in "01")
    gateway.handle_command(BEGIN_ATTEMPT)
    for _ in range(wire.SILENT_HEARTBEAT_LIMIT):
        responsive.received_bytes += 1
        gateway.handle_heartbeat_timer()
    silent.messages.clear()
    send_weights(gateway, 0, 8)
    assert (silent.state, silent.messages) == ("aborted", [])
    assert isinstance(responsive.messages[-1], wire.ForwardRequest)


def test_new_replicas_do_not_hide_a_one_way_failure(gateway):  # noqa: F811
    silent, responsive = (connect_client(gateway, build_join(), name) for name in "01")
    for _ in range(wire.SILENT_HEARTBEAT_LIMIT):
        responsive.received_bytes += 1
        gateway.handle_heartbeat_timer()
    gateway.handle_command(Roster([ClientEntry(name, [1]) for name in "01"], 300.0, build_set("abc")))
    assert silent.messages[-1] == wire.Admission(0, build_set("abc"))
    assert (silent.state, responsive.state) == ("closed", "open")


def test_queued_downloads_do_not_hide_a_one_way_failure(gateway):  # noqa: F811
    silent, responsive = (connect_client(gateway, build_join(), name) for name in "01")
    for peer in gateway._peers.values():
        peer.flow = Mock(has_downloads=True)
    for _ in range(wire.SILENT_HEARTBEAT_LIMIT):
        responsive.received_bytes += 1
        gateway.handle_heartbeat_timer()
    assert (silent.state, responsive.state) == ("aborted", "open")
