"""The operator against fake replicas on loopback, which are misconfigured or of another version."""

import asyncio
import contextlib
from pathlib import Path
from unittest import mock

import msgspec
import pytest
import uvloop

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import NoLeaderError, Operator
from gpsl.deployment.provision import provision_cluster
from gpsl.deployment.versions import VersionMismatchError
from gpsl.protocol import error_codes
from gpsl.protocol import operator_messages as api
from gpsl.protocol.client_messages import Hello, Refusal
from gpsl.settings import PipelineSettings
from gpsl.transport.connection import Connection
from gpsl.transport.tls import Credentials, build_server_context

LOOPBACK = "127.0.0.1"
UPGRADE_OPERATOR = "runs a newer gpsl than this host; upgrade gpsl on this host"
UPGRADE_REPLICAS = "runs an older gpsl than this host; upgrade gpsl on the replicas"


@pytest.fixture(scope="module")
def bundles(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bundles")
    for name in ("own", "foreign"):
        provision_cluster(directory / name, [ReplicaAddress(LOOPBACK)] * 3, ["North"], "module:Task", 400)
    return directory


def build_status(replica_id=0, removed_field=None, **run_fields):
    run = api.RunStatus("id", "training", "", 1, 2, 0, 0.5, PipelineSettings(), 0, [], {}, [], [], None)
    fields = msgspec.to_builtins(run) | run_fields
    fields.pop(removed_field, None)
    return api.ReplicaStatus(replica_id, "leader", 1, replica_id, "", 5, 1, fields, None)


def run_against_replicas(bundles, status_replies, call, cluster="own", first_id=0, timeout_s=0.1):
    """Each replica answers `GetStatus` with its reply, and closes the connection on any other request.

    A tuple is a reply and its delay.
    """

    def accept_connection(reply):
        def handle_message(message):
            if isinstance(message, api.GetStatus):
                delay_s = reply[1] if isinstance(reply, tuple) else 0
                asyncio.get_running_loop().call_later(
                    delay_s, connection.send, reply[0] if delay_s else reply
                )
            elif not isinstance(message, Hello):
                connection.abort()

        connection = Connection(msgspec.msgpack.Decoder(api.FromOperator), handle_message, lambda _: None)
        return connection

    async def serve_replicas():
        async with contextlib.AsyncExitStack() as stack:
            addresses = []
            for replica_id, reply in enumerate(status_replies, first_id):
                directory = bundles / cluster / "replicas" / str(replica_id)
                context = build_server_context(Credentials.from_directory(directory))
                server = await asyncio.get_running_loop().create_server(
                    lambda reply=reply: accept_connection(reply), LOOPBACK, 0, ssl=context
                )
                stack.callback(server.close)
                addresses.append(server.sockets[0].getsockname())
            bundle = load_bundle(bundles / "own" / "operator", "operator")
            return await call(Operator(bundle, addresses, timeout_s))

    return uvloop.run(serve_replicas())


def pause_run(operator):
    return operator.call_leader(api.PauseRun(), api.Done)


@pytest.mark.parametrize(
    ("reply", "message"),
    [
        (build_status(pipeline={"added_setting": 1}), UPGRADE_OPERATOR),
        (build_status(phase="added_phase"), UPGRADE_OPERATOR),
        (
            Refusal("any text", error_codes.PEER_TOO_OLD),
            UPGRADE_OPERATOR,
        ),
        (build_status(removed_field="checkpoint_steps"), UPGRADE_REPLICAS),
        (["ReplicaStatus", 0, "leader"], UPGRADE_REPLICAS),
        (
            Refusal("any text", error_codes.PEER_TOO_NEW),
            UPGRADE_REPLICAS,
        ),
    ],
)
def test_version_mismatch_names_the_side_to_upgrade(bundles, reply, message):
    with pytest.raises(VersionMismatchError, match=message):
        run_against_replicas(bundles, [reply], pause_run)
    problem, status = run_against_replicas(bundles, [reply, build_status(1)], Operator.get_statuses).values()
    assert message in problem
    assert status.role == "leader"
    assert run_against_replicas(bundles, [reply, build_status(1)], Operator.get_leader_status) == status


def test_unanswered_change_may_take_effect_or_need_newer_replicas(bundles):
    with pytest.raises(NoLeaderError, match=r"on PauseRun; .* on the replicas\. .* may still take effect"):
        run_against_replicas(bundles, [build_status()], pause_run)


def test_replica_with_the_bundle_of_another_index_is_named(bundles):
    statuses = run_against_replicas(bundles, [build_status(0)], Operator.get_statuses, first_id=2)
    assert statuses == {0: "it runs with the bundle of replica 2 instead of replica 0"}


def test_busy_leader_is_awaited_only_while_a_follower_names_it(bundles, monkeypatch):
    monkeypatch.setattr("gpsl.deployment.operator.STATUS_TIMEOUT_S", 0.05)
    monkeypatch.setattr("gpsl.deployment.operator.REPOLL_INTERVAL_S", 0.05)
    follower = msgspec.structs.replace(build_status(1), role="follower", leader_id=0)
    assert run_against_replicas(
        bundles, [(build_status(), 0.5), follower], Operator.get_leader_status, timeout_s=30
    )
    follower.leader_id = None
    assert not run_against_replicas(
        bundles, [(build_status(), 10), follower], Operator.get_leader_status, timeout_s=30
    )


def test_unreachable_replica_does_not_end_the_wait_for_slow_ones(bundles, monkeypatch):
    monkeypatch.setattr("gpsl.deployment.operator.STATUS_TIMEOUT_S", 0.05)
    monkeypatch.setattr("gpsl.deployment.operator.REPOLL_INTERVAL_S", 0.05)
    replies = [(build_status(), 0.5), ["Invalid"]]
    assert run_against_replicas(bundles, replies, Operator.get_leader_status, timeout_s=30)


def test_silent_replicas_do_not_extend_the_timeout(bundles, monkeypatch):
    monkeypatch.setattr("gpsl.deployment.operator.STATUS_TIMEOUT_S", 0.05)
    with pytest.raises(NoLeaderError, match=r"replica 0 is unreachable \(no answer"):
        run_against_replicas(
            bundles, [(build_status(), 60)], lambda operator: asyncio.wait_for(pause_run(operator), 10)
        )


def test_only_the_repetitions_of_a_request_share_its_id(bundles):
    async def collect_request_ids(operator):
        operator.timeout_s = 30
        operator.get_leader_status = mock.AsyncMock(return_value=build_status())
        operator.call_replica = mock.AsyncMock(side_effect=[TimeoutError(), api.Done(), api.Done()])
        for _ in range(2):
            await operator.call_leader(api.RevokeClient("North"), api.Done)
        return [call.args[1].request_id for call in operator.call_replica.call_args_list]

    first_id, repeated_id, second_id = run_against_replicas(bundles, [], collect_request_ids)
    assert first_id == repeated_id != second_id


def test_replica_of_another_cluster_is_named(bundles):
    with pytest.raises(NoLeaderError, match="is the bundle from another `gpsl init`") as error:
        run_against_replicas(bundles, [build_status()], pause_run, cluster="foreign")
    assert "may still take effect" not in str(error.value)


def iterate_required_fields(schema):
    if isinstance(schema, msgspec.inspect.StructType):
        for field in schema.fields:
            if field.required:
                yield f"{schema.cls.__name__}.{field.encode_name}"
            yield from iterate_required_fields(field.type)
    elif isinstance(schema, msgspec.inspect.UnionType):
        for member in schema.types:
            yield from iterate_required_fields(member)
    elif isinstance(schema, msgspec.inspect.ListType):
        yield from iterate_required_fields(schema.item_type)


def test_replies_keep_their_required_fields():
    """After a removal, an older operator would call the replica older. Raise PROTOCOL_VERSION instead."""
    expected_fields = set(Path(__file__).with_name("reply_fields.txt").read_text().split())
    assert expected_fields - set(iterate_required_fields(msgspec.inspect.type_info(api.ToOperator))) == set()
