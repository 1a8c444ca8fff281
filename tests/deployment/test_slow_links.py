"""The operator against a real gateway, over a link on which a transfer outlasts both sides' idle timeouts."""

import asyncio
import contextlib
import hashlib

import pytest
import uvloop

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
        with contextlib.closing(server):
            operator = Operator(
                load_bundle(directory / "bundles/operator", "operator"), [server.sockets[0].getsockname()]
            )
            operator._connector = Connector(limiter=BandwidthLimiter(MBIT_PER_S))
            return await operator.call_replica(0, request, IDLE_TIMEOUT_S)

    return uvloop.run(serve_gateway())


def test_a_slow_upload_completes(tmp_path):
    assert call_gateway(tmp_path, UPLOAD, api.Done()) == api.Done()


def test_a_slow_download_completes(tmp_path):
    digest = hashlib.sha256(CONTENT).digest()
    path = ReplicaFiles(tmp_path).consensus_directory / get_blob_path(digest)
    path.parent.mkdir(parents=True)
    path.write_bytes(CONTENT)
    assert call_gateway(tmp_path, api.ReadBlob(digest), None).content == CONTENT


def test_heartbeats_do_not_hide_a_coordinator_that_never_answers(tmp_path):
    with pytest.raises(TimeoutError):
        call_gateway(tmp_path, UPLOAD, None)
