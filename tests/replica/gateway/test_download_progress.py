"""A download counts toward no timeout while it arrives, although socket buffers have taken all its parts."""

from unittest.mock import Mock

from gpsl.client.connection.protocol import ClientProtocol
from gpsl.ledger.state import ClientEntry
from gpsl.protocol import client_messages as wire
from gpsl.protocol.package_messages import PackageRequest
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.messages import gateway_messages as local
from gpsl.settings import RunSettings, TaskPackage
from gpsl.transport.tls import Identity
from tests.ledger.chains import RUN_ID, build_chain
from tests.replica.gateway.test_gateway import EXPIRES_AT, LINK_COUNT, TERM, RecordingChannel, build_join
from tests.simulations.cluster.model import FINGERPRINT
from tests.simulations.cluster.transport import MemoryArena

PACKAGE = TaskPackage(bytes(32), 3 * wire.MAX_PART_BYTES, None, b"", b"")
HEARTBEAT_BYTES = 15


class Download:
    """A gateway and a client. The client gets the announcement, and no complete part."""

    def __init__(self):
        self._events, self._received_bytes = [], 0
        self.gateway = gateway = Gateway(
            self._events.append,
            lambda _: build_chain(LINK_COUNT),
            MemoryArena(),
            read_blob_range=lambda _, offset, byte_count: bytes(byte_count),
        )
        gateway.handle_command(local.Roster([ClientEntry("0", [1])], 300.0))
        settings = RunSettings(package=PACKAGE)
        gateway.handle_command(local.Leadership(TERM, RUN_ID, settings, FINGERPRINT, LINK_COUNT))
        self.peer = gateway.add_peer(Identity("client", "0", 1), b"", EXPIRES_AT, RecordingChannel())
        environment = Mock(send=lambda _, message: gateway.handle_peer_message(self.peer, message))
        packages = Mock(request_package=lambda _: PackageRequest(PACKAGE.digest, 0))
        self._client = ClientProtocol("0", environment, Mock(), packages=packages)
        self._client.handle_connected(0)
        self._client.handle_message(0, self.peer.channel.messages[-1])

    def run_interval(self, byte_count):
        """Return whether the gateway excludes this heartbeat interval from the client's wait."""
        self._events.clear()
        self._received_bytes += byte_count
        self.peer.channel.received_bytes += HEARTBEAT_BYTES
        self._client.report_download_progress(0, self._received_bytes)
        self.gateway.handle_heartbeat_timer()
        return any(isinstance(event, local.Contact) and event.queued_clients for event in self._events)


def test_slow_download_is_excluded_until_it_stalls():
    download = Download()
    assert all(download.run_interval(byte_count) for byte_count in [2000, 0] * 20)
    assert not any(download.run_interval(HEARTBEAT_BYTES) for _ in range(20))


def test_progress_reports_count_only_until_the_client_joins():
    download = Download()
    download.gateway.handle_peer_message(download.peer, build_join())
    assert not download.run_interval(2000)
