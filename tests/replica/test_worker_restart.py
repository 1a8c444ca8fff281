"""The coordinator handles no consensus message while the replica replaces its workers."""

import asyncio
import socket
from unittest.mock import Mock

import msgspec

from gpsl.consensus.interface import ConsensusOutput, ConsensusStatus
from gpsl.replica import process
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.framing import encode_frames

STEP_DOWN = ConsensusStatus("follower", 2, None)


def test_step_down_during_the_restart_is_handled_after_it(monkeypatch):
    events = []

    async def restart_workers(own_socket, consensus_socket):
        is_received = asyncio.Event()

        def handle_output(output):
            events.append(output)
            is_received.set()

        async def step_down(_):
            consensus_socket.sendall(encode_frames(STEP_DOWN))
            for _ in range(10):
                await asyncio.sleep(0)

        monkeypatch.setattr(process, "_attach_children", step_down)
        connection = Connection(msgspec.msgpack.Decoder(ConsensusOutput), handle_output, Mock())
        replica = Mock(_consensus=connection, _children={"consensus": (None, connection)}, _list_workers=list)
        replica._coordinator.handle_worker_restart = lambda: events.append("restarted")
        replica._resume_reading = lambda: process._ReplicaProcess._resume_reading(replica)
        await attach_local_socket(own_socket, connection)
        await process._ReplicaProcess._restart_workers(replica)
        await is_received.wait()
        connection.abort()

    own_socket, consensus_socket = socket.socketpair()
    with own_socket, consensus_socket:
        asyncio.run(restart_workers(own_socket, consensus_socket))
    assert events == ["restarted", STEP_DOWN]
