"""The operator against a real gateway, over a link on which a transfer outlasts both sides' idle timeouts."""

import asyncio
import contextlib
import hashlib
import selectors
import socket
import time

import pytest

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator
from gpsl.deployment.provision import provision_cluster
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.protocol import operator_messages as api
from gpsl.replica.gateway.core import Gateway
from gpsl.replica.gateway.process import _accept_connection
from gpsl.replica.messages import gateway_messages as local
from gpsl.settings import RunSettings
from gpsl.storage.blobs import get_blob_path
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.compression import CpuBudget
from gpsl.transport.dialing import Connector
from gpsl.transport.heartbeat import HeartbeatTimer
from gpsl.transport.tls import Credentials, build_server_context

LOOPBACK = "127.0.0.1"
IDLE_TIMEOUT_S = 1.5
MBIT_PER_S = 4
CONTENT = bytes(int(2 * IDLE_TIMEOUT_S * MBIT_PER_S * 1e6 / 8))
UPLOAD = api.StartRun(bytes(16), RunSettings(), memoryview(CONTENT), None)


class IdleTimeSelector(selectors.DefaultSelector):
    """Counts the time that it waits, up to each `timeout`. A computation or a pause adds nothing to it."""

    now = 0.0

    def select(self, timeout=None):
        started_at = time.monotonic()
        events = super().select(timeout)
        self.now += min(time.monotonic() - started_at, timeout or 0.0)
        return events


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    def __init__(self):
        super().__init__(IdleTimeSelector())

    def time(self):
        return self._selector.now

    def run_in_executor(self, executor, function, *arguments):
        """The clock would advance while another thread is starved."""
        future = self.create_future()
        future.set_result(function(*arguments))
        return future


class LoopLimiter(BandwidthLimiter):
    """Relays on the event loop instead of in threads, so that the link and the timers share one clock."""

    def relay_socket(self, remote, on_download):
        remote.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, int(self._buffer_bytes))
        outer, inner = socket.socketpair()
        inner.setblocking(False)
        self._relay = asyncio.create_task(self._run_relay(inner, remote, on_download))
        return outer

    async def _run_relay(self, local, remote, on_download):
        with local, remote:
            await asyncio.gather(
                self._copy_bytes(local, remote, lambda: None), self._copy_bytes(remote, local, on_download)
            )

    async def _copy_bytes(self, source, target, on_data):
        loop = asyncio.get_running_loop()
        with contextlib.suppress(OSError):
            while data := await loop.sock_recv(source, self._chunk_bytes):
                on_data()
                await asyncio.sleep(len(data) * 8 / (MBIT_PER_S * 1e6))
                await loop.sock_sendall(target, data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


def call_gateway(directory, request, reply):
    """Send `request` to a gateway whose coordinator answers with `reply`, unless that is None."""
    provision_cluster(directory / "bundles", [ReplicaAddress(LOOPBACK)], ["North"], "module:Task", 400)

    async def serve_gateway():
        def handle_event(event):
            if reply is not None:
                gateway.handle_command(local.ReplyToOperator(event.connection_id, reply))

        gateway = Gateway(handle_event, None, None)
        gateway.handle_command(local.Roster([], departure_timeout_s=1.5 * IDLE_TIMEOUT_S))
        HeartbeatTimer(gateway.heartbeat_interval_s, gateway.handle_heartbeat_timer)
        context = build_server_context(Credentials.from_directory(directory / "bundles/replicas" / "0"))
        server = await asyncio.get_running_loop().create_server(
            lambda: _accept_connection(gateway, handle_event, ReplicaFiles(directory), CpuBudget(), None),
            LOOPBACK,
            0,
            ssl=context,
        )
        # A larger buffer would take the whole download, which would then outlast a closed connection.
        server.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 2**15)
        with contextlib.closing(server):
            operator = Operator(
                load_bundle(directory / "bundles/operator", "operator"), [server.sockets[0].getsockname()]
            )
            operator._connector = Connector(limiter=LoopLimiter(MBIT_PER_S))
            return await operator.call_replica(0, request, IDLE_TIMEOUT_S)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(serve_gateway())


def test_a_slow_upload_completes(tmp_path):
    assert call_gateway(tmp_path, UPLOAD, api.Done()) == api.Done()


def test_a_slow_download_completes(tmp_path):
    content = 2 * CONTENT  # More than the sockets' buffers is left at the gateway's timeout.
    digest = hashlib.sha256(content).digest()
    path = ReplicaFiles(tmp_path).consensus_directory / get_blob_path(digest)
    path.parent.mkdir(parents=True)
    path.write_bytes(content)
    assert call_gateway(tmp_path, api.ReadBlob(digest), None).content == content


def test_heartbeats_do_not_hide_a_coordinator_that_never_answers(tmp_path):
    with pytest.raises(TimeoutError):
        call_gateway(tmp_path, UPLOAD, None)
