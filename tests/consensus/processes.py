"""A cluster of real consensus processes on loopback, with the test as their application."""

import asyncio
import atexit
import hashlib
import logging
import socket
import subprocess
import sys

import msgspec
import uvloop

from gpsl.consensus.interface import Committed, ConsensusOutput, HealthAcknowledgement, Propose, Subscribe
from gpsl.consensus.process import ConsensusConfig, serve_consensus
from gpsl.consensus.replica_set import ReplicaAddress, ReplicaSet
from gpsl.deployment.provision import provision_cluster
from gpsl.transport.connection import Connection, attach_local_socket
from gpsl.transport.shared_buffer import BufferChannel


def reserve_port():
    """Bind without listening until the process exits, so that nothing else is assigned the port."""
    reservation = socket.socket()
    atexit.register(reservation.close)
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation.getsockname()[1]


def build_configs(directory, replica_count, election_timeout_ms=400):
    ports = [reserve_port() for _ in range(2 * replica_count)]
    addresses = [("127.0.0.1", port) for port in ports[:replica_count]]
    replicas = [ReplicaAddress("127.0.0.1", ports[replica_count + i], ports[i]) for i in range(replica_count)]
    provision_cluster(directory / "bundles", replicas, ["clinic"], "module:Task", election_timeout_ms)
    return [
        ConsensusConfig(
            i,
            ReplicaSet.from_addresses(replicas),
            addresses[i],
            f"{directory}/state/{i}",
            f"{directory}/bundles/replicas/{i}",
            election_timeout_ms,
        )
        for i in range(replica_count)
    ]


class ReplicaProcess:
    def __init__(self, config, changed):
        self.config = config
        self.changed = changed
        self.process = None
        self.status = None
        self.entries = []
        self.acknowledged = asyncio.Event()

    async def start(self):
        self.status, self.entries = None, []
        own_socket, child_socket = socket.socketpair()
        self.channel, buffer_socket = BufferChannel.create_pair()
        with child_socket, buffer_socket:
            config = msgspec.structs.replace(self.config, buffer_descriptor=buffer_socket.fileno())
            arguments = [msgspec.json.encode(config).decode(), str(child_socket.fileno())]
            self.process = subprocess.Popen(
                [sys.executable, __file__, *arguments],
                pass_fds=[child_socket.fileno(), buffer_socket.fileno()],
            )
        self.connection = Connection(
            msgspec.msgpack.Decoder(ConsensusOutput), self.handle_output, lambda _: None
        )
        self.connection.encoder = self.channel
        await attach_local_socket(own_socket, self.connection)
        self.connection.send(Subscribe(0))

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.connection.abort()
            self.channel.close()
        self.process = self.status = None

    def handle_output(self, output):
        if isinstance(output, HealthAcknowledgement):
            self.acknowledged.set()
            return
        if isinstance(output, Committed):
            assert output.entries[0].index == len(self.entries) + 1
            self.entries += output.entries
        else:
            self.status = output
        self.changed.set()

    def has_role(self, role):
        return self.status is not None and self.status.role == role

    def get_payloads(self):
        return [entry.payload for entry in self.entries if entry.payload]

    def propose(self, payload, contents=(), released_blobs=()):
        blobs = [(hashlib.sha256(content).digest(), memoryview(content)) for content in contents]
        self.connection.send(Propose(self.status.term, payload, blobs, list(released_blobs)))
        return [digest for digest, _ in blobs]


class ProcessCluster:
    def __init__(self, configs):
        self.changed = asyncio.Event()
        self.replicas = [ReplicaProcess(config, self.changed) for config in configs]

    async def __aenter__(self):
        for replica in self.replicas:
            await replica.start()
        return self

    async def __aexit__(self, *_):
        for replica in self.replicas:
            replica.kill()

    async def wait_until(self, condition):
        async with asyncio.timeout(120):
            while not (result := condition()):
                self.changed.clear()
                await self.changed.wait()
        return result

    async def wait_for_leader(self, after_term=0):
        def find_leader():
            leaders = (r for r in self.replicas if r.has_role("leader") and r.status.term > after_term)
            return next(leaders, None)

        return await self.wait_until(find_leader)


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(process)d %(message)s")
    process_config = msgspec.json.decode(sys.argv[1], type=ConsensusConfig)
    uvloop.run(serve_consensus(process_config, socket.socket(fileno=int(sys.argv[2]))))
