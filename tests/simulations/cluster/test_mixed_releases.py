"""Clients and replicas ignore what a later release adds, unless the run needs it."""

import msgspec
from msgspec.structs import replace

from gpsl.protocol import client_messages as wire
from gpsl.transport.framing import UnknownMessage
from tests.simulations.cluster import transport
from tests.simulations.cluster.simulation import run_seed
from tests.simulations.cluster.test_liveness import disable_logging  # noqa: F401
from tests.simulations.cluster.test_task_packages import (
    build_scenario,
    get_first_commit_time,
    list_departures,
    run_without_faults,
)


def test_added_fields_and_messages_break_no_promise_under_random_faults(monkeypatch):
    receive, extended_types = transport.Endpoint.receive, set()

    def receive_with_additions(endpoint, message):
        if endpoint._decoder.type not in (wire.ClientMessage, wire.GatewayMessage):
            return receive(endpoint, message)
        extended_types.add(type(message))
        values = msgspec.msgpack.decode(msgspec.msgpack.encode(message))
        receive(endpoint, endpoint._decoder.decode(msgspec.msgpack.encode([*values, "added field"])))
        return receive(endpoint, UnknownMessage("Added"))

    monkeypatch.setattr(transport.Endpoint, "receive", receive_with_additions)
    for seed in range(3):
        run_seed(seed, is_paced=seed == 2)
    assert {wire.ForwardRequest, wire.BackwardReply, wire.Join} <= extended_types


def test_run_that_needs_a_later_version_names_the_clients_and_waits_for_their_upgrade(tmp_path, monkeypatch):
    version = wire.PROTOCOL_VERSION + 1
    monkeypatch.setattr("gpsl.replica.gateway.core.PROTOCOL_VERSION", version)
    monkeypatch.setattr(
        "gpsl.replica.coordinator.operator.run_requests.select_client_version", lambda _: version
    )

    def upgrade_clients(simulation):
        problems = simulation._status.leader.client_problems
        assert sorted(problems) == ["0", "1", "2", "3"] and f"protocol version {version}" in problems["0"]
        monkeypatch.setattr(wire, "HELLO", replace(wire.HELLO, protocol_version=version))

    records = run_without_faults(build_scenario(tmp_path), (10.0, upgrade_clients))
    assert get_first_commit_time(records) > 10 and not list_departures(records)
