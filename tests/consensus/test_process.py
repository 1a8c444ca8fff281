"""Real processes, TLS connections and files."""

import asyncio
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
import uvloop

from gpsl.consensus.environment import Limits
from gpsl.consensus.log_segments import read_entries
from gpsl.consensus.process import serve_consensus
from gpsl.errors import GpslError
from gpsl.heap import MIN_MAPPED_BYTES
from gpsl.storage.blobs import get_blob_path, read_blob
from gpsl.storage.files import lock_directory
from tests.consensus.processes import ProcessCluster, build_configs


async def commit_entry(cluster, payload, contents=(), after_term=0):
    """Propose until `payload` commits: an overloaded machine can cause an election at any time."""
    while True:
        leader = await cluster.wait_for_leader(after_term)
        if payload in leader.get_payloads():
            return leader
        term = leader.status.term
        leader.propose(payload, contents)
        await cluster.wait_until(
            lambda r=leader, t=term: (
                payload in r.get_payloads() or not r.has_role("leader") or r.status.term != t
            )
        )


async def wait_for_payloads(cluster, expected_payloads):
    await cluster.wait_until(
        lambda: all(
            replica.get_payloads() == expected_payloads and replica.status and not replica.status.problem
            for replica in cluster.replicas
        )
    )


def test_entries_and_blobs_survive_a_paused_leader_a_wiped_disk_and_a_full_restart(tmp_path):
    content = os.urandom(5_000_000)

    async def run_cluster():
        async with ProcessCluster(build_configs(tmp_path, 3)) as cluster:
            await wait_for_payloads(cluster, [])
            old_leader = await commit_entry(cluster, b"first", [content])
            old_leader.process.send_signal(signal.SIGSTOP)
            await commit_entry(cluster, b"second", after_term=old_leader.status.term)

            old_leader.kill()
            shutil.rmtree(old_leader.config.directory)
            await old_leader.start()
            await wait_for_payloads(cluster, [b"first", b"second"])

            for replica in cluster.replicas:
                replica.kill()
            for replica in cluster.replicas:
                await replica.start()
            await commit_entry(cluster, b"third")
            await wait_for_payloads(cluster, [b"first", b"second", b"third"])

            directory, entries = Path(old_leader.config.directory), old_leader.entries
            assert list(read_entries(directory, 1, len(entries))) == entries
            (digest,) = [digest for entry in entries for digest in entry.added_blobs]
            assert read_blob(directory, digest) == content

            old_leader.connection.close()
            assert await asyncio.to_thread(old_leader.process.wait) == 0

    uvloop.run(run_cluster())


def test_silently_frozen_connections_are_replaced(tmp_path):
    """Replica 0 reaches replica 1 through a proxy that stops forwarding on its current connections."""
    configs = build_configs(tmp_path, 2, election_timeout_ms=100)
    writers, frozen_writers = [], set()

    async def forward_bytes(reader, writer):
        while data := await reader.read(65536):
            if writer not in frozen_writers:
                writer.write(data)

    async def proxy_connection(reader, writer):
        try:
            target_reader, target_writer = await asyncio.open_connection(*configs[1].listen_address)
        except OSError:
            writer.close()
            return
        writers.extend([writer, target_writer])
        forwarders = forward_bytes(reader, target_writer), forward_bytes(target_reader, writer)
        await asyncio.gather(*forwarders, return_exceptions=True)

    async def run_cluster():
        proxy = await asyncio.start_server(proxy_connection, "127.0.0.1", 0)
        addresses, (_, proxy_port) = configs[0].replicas.addresses, proxy.sockets[0].getsockname()
        addresses[1] = msgspec.structs.replace(addresses[1], peer_port=proxy_port)
        async with ProcessCluster(configs) as cluster:
            await commit_entry(cluster, b"first")
            frozen_writers.update(writers)
            await commit_entry(cluster, b"second")
            await wait_for_payloads(cluster, [b"first", b"second"])
        proxy.close()
        for writer in writers:
            writer.close()

    uvloop.run(run_cluster())


@pytest.mark.parametrize(
    ("bundle", "identity"), [("clients/clinic", "client 'clinic'"), ("replicas/0", "replica '0'")]
)
def test_a_peer_with_another_identity_is_refused(tmp_path, caplog, bundle, identity):
    config, peer_config = build_configs(tmp_path, 2)
    peer_config = msgspec.structs.replace(peer_config, bundle_directory=str(tmp_path / "bundles" / bundle))

    async def run_replicas():
        socket_pairs = [socket.socketpair(), socket.socketpair()]
        tasks = [
            asyncio.create_task(serve_consensus(replica_config, pair[0]))
            for replica_config, pair in zip([config, peer_config], socket_pairs, strict=True)
        ]
        async with asyncio.timeout(60):
            while f"the certificate names {identity}, expected replica 1" not in caplog.text:
                await asyncio.sleep(0.02)
        for _, application_socket in socket_pairs:
            application_socket.close()
        await asyncio.gather(*tasks)

    uvloop.run(run_replicas())
    assert list(read_entries(Path(config.directory))) == []


def test_a_busy_port_or_a_locked_directory_is_a_named_error(tmp_path):
    (config,) = build_configs(tmp_path, 1)
    own_socket, other_socket = socket.socketpair()
    with own_socket, other_socket:
        port = config.listen_address[1]
        with socket.create_server(config.listen_address), pytest.raises(GpslError, match=f"listen.*{port}"):
            uvloop.run(serve_consensus(config, own_socket))
        with (
            lock_directory(Path(config.directory)),
            pytest.raises(GpslError, match="in use by another process"),
        ):
            uvloop.run(serve_consensus(config, own_socket))


def test_the_process_imports_neither_torch_nor_numpy():
    code = "import sys, gpsl.consensus.process; sys.exit(bool({'torch', 'numpy'} & set(sys.modules)))"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def test_a_state_of_relayed_blobs_reaches_every_disk_while_a_follower_is_paused(tmp_path):
    contents = [os.urandom(Limits.relayed_sizes.start) for _ in range(8)]

    async def run_cluster():
        async with ProcessCluster(build_configs(tmp_path, 3)) as cluster:
            leader = await commit_entry(cluster, b"relayed", contents[:4])
            follower = next(replica for replica in cluster.replicas if replica is not leader)
            follower.process.send_signal(signal.SIGSTOP)
            await commit_entry(cluster, b"paused", contents[4:])
            follower.process.send_signal(signal.SIGCONT)
            await cluster.wait_until(lambda: b"paused" in follower.get_payloads())
            digests = [digest for entry in follower.entries for digest in entry.added_blobs]
            paths = [Path(r.config.directory, get_blob_path(d)) for r in cluster.replicas for d in digests]
            async with asyncio.timeout(120):
                while not all(map(Path.exists, paths)):
                    await asyncio.sleep(0.05)
            assert [path.read_bytes() for path in paths] == contents * 3

    uvloop.run(run_cluster())


def test_a_blob_that_is_too_large_for_the_heap_is_received_and_read_whole(tmp_path):
    content = os.urandom(MIN_MAPPED_BYTES + 1)

    async def run_cluster():
        async with ProcessCluster(build_configs(tmp_path, 3)) as cluster:
            leader = await commit_entry(cluster, b"large", [content])
            follower = next(replica for replica in cluster.replicas if replica is not leader)
            follower.kill()
            shutil.rmtree(follower.config.directory)
            await follower.start()
            await cluster.wait_until(lambda: follower.get_payloads() and not follower.status.problem)
            (digest,) = (digest for entry in follower.entries for digest in entry.added_blobs)
            assert read_blob(Path(follower.config.directory), digest) == content

    uvloop.run(run_cluster())
