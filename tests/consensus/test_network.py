"""The connections between two replicas, in one process."""

import asyncio
from pathlib import Path

import uvloop

from gpsl.consensus.environment import Clock
from gpsl.consensus.messages import BlobChunk
from gpsl.consensus.network import SILENCE_TIMEOUT, PeerNetwork
from gpsl.transport.tls import Credentials
from tests.consensus.processes import build_configs

CHUNK_COUNT, CHUNK_BYTES = 256, 2**19


def test_a_replica_that_stops_reading_blobs_stops_their_sender_and_keeps_the_connection(tmp_path):
    offsets, disconnected_ids = [], []

    async def start_network(config):
        network = PeerNetwork(
            config.replica_id,
            config.replicas,
            Credentials.from_directory(Path(config.bundle_directory)),
            1.0,
            lambda _, chunk: offsets.append(chunk.offset),
            disconnected_ids.append,
            lambda: None,
        )
        await network.start(config.listen_address)
        network.set_replicas(config.replicas, config.replicas)
        return network

    async def send_chunks(network):
        for offset in range(CHUNK_COUNT):
            while not network.can_send_data(1):
                await asyncio.sleep(0.001)
            network.send_data(1, BlobChunk(b"", 0, 0, offset, memoryview(bytes(CHUNK_BYTES))))

    async def wait_for_chunks(chunk_count):
        while len(offsets) < chunk_count:
            await asyncio.sleep(0.001)

    async def run_networks():
        sender, receiver = [await start_network(config) for config in build_configs(tmp_path, 3)[:2]]
        receiver.set_blob_reception(False)
        sending = asyncio.create_task(send_chunks(sender))
        await wait_for_chunks(1)
        for _ in range(int(3 * SILENCE_TIMEOUT / Clock.HEARTBEAT_INTERVAL)):
            sender.tick(Clock.HEARTBEAT_INTERVAL)
            receiver.tick(Clock.HEARTBEAT_INTERVAL)
            await asyncio.sleep(0.005)
        assert len(offsets) < CHUNK_COUNT / 8 and not sending.done()
        receiver.set_blob_reception(True)
        await wait_for_chunks(CHUNK_COUNT)
        assert offsets == list(range(CHUNK_COUNT)) and not disconnected_ids
        sender.close()
        receiver.close()

    uvloop.run(asyncio.wait_for(run_networks(), 120))
