"""The connections between two replicas, in one process."""

import asyncio
from pathlib import Path

import pytest
import uvloop

from gpsl.consensus.environment import Clock
from gpsl.consensus.messages import BlobChunk
from gpsl.consensus.network import SILENCE_TIMEOUT, PeerNetwork
from gpsl.consensus.striping import CONNECTION_COUNT, MAX_EARLY_MESSAGES
from gpsl.transport.tls import Credentials
from tests.consensus.processes import build_configs

CHUNK_COUNT, CHUNK_BYTES = 256, 2**19


class Link:
    """Replica 0 sends numbered chunks to replica 1."""

    def __init__(self):
        self.numbers, self.disconnected_ids = [], []

    async def start(self, directory):
        self.sender, self.receiver = [await self._start_network(c) for c in build_configs(directory, 3)[:2]]
        await wait_until(self.is_connected)

    async def _start_network(self, config):
        network = PeerNetwork(
            config.replica_id,
            config.replicas,
            Credentials.from_directory(Path(config.bundle_directory)),
            1.0,
            lambda _, chunk: self.numbers.append(chunk.offset),
            self.disconnected_ids.append,
            lambda: None,
        )
        await network.start(config.listen_address)
        network.set_replicas(config.replicas, config.replicas)
        return network

    def list_connections(self):
        return self.sender._data[1]._connections

    def is_connected(self):
        return sum(connection.is_open for connection in self.list_connections()) == CONNECTION_COUNT

    async def send_chunks(self, numbers):
        for number in numbers:
            await wait_until(lambda: self.sender.can_send_data(1))
            self.sender.send_data(1, BlobChunk(b"", 0, 0, number, memoryview(bytes(CHUNK_BYTES))))


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.001)


def run_link(directory, use_link):
    async def run_networks():
        await (link := Link()).start(directory)
        await use_link(link)
        link.sender.close()
        link.receiver.close()

    uvloop.run(asyncio.wait_for(run_networks(), 120))


def test_a_replica_that_stops_reading_blobs_stops_their_sender_and_keeps_the_connections(tmp_path):
    async def pause_receiver(link):
        link.receiver.set_blob_reception(False)
        sending = asyncio.create_task(link.send_chunks(range(CHUNK_COUNT)))
        await wait_until(lambda: len(link.receiver._receiver._sources) == CONNECTION_COUNT)
        for _ in range(int(3 * SILENCE_TIMEOUT / Clock.HEARTBEAT_INTERVAL)):
            link.sender.tick(Clock.HEARTBEAT_INTERVAL)
            link.receiver.tick(Clock.HEARTBEAT_INTERVAL)
            await asyncio.sleep(0.005)
        assert len(link.numbers) < CHUNK_COUNT / 4 and not sending.done()
        link.receiver.set_blob_reception(True)
        await wait_until(lambda: len(link.numbers) == CHUNK_COUNT)
        assert link.numbers == list(range(CHUNK_COUNT)) and not link.disconnected_ids

    run_link(tmp_path, pause_receiver)


@pytest.mark.parametrize("is_lost", [False, True])
def test_the_other_connections_wait_for_a_stalled_one(tmp_path, is_lost):
    async def stall_connection(link):
        stalled, frames = link.list_connections()[0], []
        send_frames, stalled.send_frames = stalled.send_frames, frames.append
        await link.send_chunks([0])
        stalled.send_frames, receiver = send_frames, link.receiver._receiver
        link.list_connections().remove(stalled)
        sending = asyncio.create_task(link.send_chunks(range(1, CHUNK_COUNT)))
        await wait_until(lambda: sum(map(receiver.is_paused, receiver._sources)) == CONNECTION_COUNT - 1)
        await asyncio.sleep(0.5)
        (stream,) = receiver._streams.values()
        assert not link.numbers and len(stream.early_messages) < 1.5 * MAX_EARLY_MESSAGES
        link.list_connections().append(stalled)
        if is_lost:
            sending.cancel()
            stalled.abort()
            await wait_until(link.is_connected)
            await link.send_chunks(range(CHUNK_COUNT))
        else:
            send_frames(*frames)
        await wait_until(lambda: len(link.numbers) == CHUNK_COUNT)
        assert link.numbers == list(range(CHUNK_COUNT))

    run_link(tmp_path, stall_connection)
