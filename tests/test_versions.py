"""Releases have one version, and a host of another protocol version is refused with both."""

import asyncio
import re
from pathlib import Path

import msgspec
import pytest
import uvloop

import gpsl
from gpsl.consensus import network
from gpsl.transport.connection import Connection
from gpsl.transport.tls import Credentials, build_client_context
from tests.cli.harness import run_gpsl
from tests.consensus.processes import build_configs


def test_release_is_printed_and_is_the_newest_in_the_changelog():
    changelog = (Path(__file__).parents[1] / "CHANGELOG.md").read_text()
    assert run_gpsl("--version").stdout == f"gpsl {gpsl.__version__}\n"
    assert re.search(r"^## (\d\S+)", changelog, re.MULTILINE)[1] == gpsl.__version__


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ([2], "replica 1 has version 2 (gpsl 0.1.0); upgrade gpsl on replica 1"),
        ([network.PROTOCOL_VERSION, 3, "9.9.9"], "replica 1 runs gpsl 9.9.9"),
        ([network.PROTOCOL_VERSION, 5, gpsl.__version__], "replica 1 lists 5 replicas, and this one 3"),
    ],
)
def test_replica_of_another_release_or_initial_set_is_refused(tmp_path, caplog, fields, message):
    own, old = (
        Credentials.from_directory(tmp_path / "bundles" / "replicas" / str(index)) for index in (0, 1)
    )
    config = build_configs(tmp_path, 3)[0]

    async def connect_old_replica():
        received_messages, closed = [], asyncio.Event()
        peers = network.PeerNetwork(0, config.replicas, own, 0.4, None, None, lambda: None)
        await peers.start(config.listen_address)
        connection = Connection(msgspec.msgpack.Decoder(), received_messages.append, lambda _: closed.set())
        await asyncio.get_running_loop().create_connection(
            lambda: connection, *config.listen_address, ssl=build_client_context(old)
        )
        connection.send(["Keepalive", *fields])
        await closed.wait()
        peers.close()
        return received_messages

    assert uvloop.run(connect_old_replica())[0][:2] == ["Keepalive", network.PROTOCOL_VERSION]
    assert message in caplog.text
