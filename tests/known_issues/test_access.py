"""The open issues under "Retention and access" in docs/known-issues.md."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from gpsl.client.package_confirmations import PackageConfirmations
from gpsl.deployment.bundle import load_bundle
from gpsl.deployment.operator import Operator
from gpsl.deployment.recovery_override import find_proven_losses
from gpsl.deployment.replica_removals import load_initial_replicas, store_removals
from gpsl.ledger.state import ClusterState
from gpsl.protocol import operator_messages as api
from gpsl.replica.bundle_certificates import load_certificate_tracker
from gpsl.transport.tls import Identity
from tests.cli.harness import Deployment, wait_until
from tests.cli.image_task import write_clinic
from tests.client import test_package_confirmations
from tests.deployment import test_recovery_override
from tests.deployment.changing_deployment import ChangingDeployment
from tests.deployment.test_restore import copy_state, start_replicas
from tests.replica.coordinator.test_operator_requests import Replica


class OpenIssueError(Exception):
    pass


pytestmark = pytest.mark.xfail(strict=True, raises=OpenIssueError)


def require_promise(is_kept, message):
    if not is_kept:
        raise OpenIssueError(message)


@pytest.fixture
def bundles(tmp_path):
    with Deployment(tmp_path, 3, ["North", "South"]) as deployment:
        return deployment.bundles


def remove_replicas(replicas, kept_ids):
    addresses = {replica_id: replicas.addresses[replica_id] for replica_id in kept_ids}
    return replace(replicas, version=5, addresses=addresses, voter_ids=kept_ids, target_ids=kept_ids)


def test_restore_with_a_read_only_bundle_keeps_a_revocation(bundles, monkeypatch):
    monkeypatch.setattr("gpsl.deployment.revocation_file.write_file_atomically", Mock(side_effect=OSError))
    replica = Replica()
    replica.coordinator.certificates = load_certificate_tracker(bundles / "replicas/0")
    backup = ClusterState.decode_snapshot(replica.state.encode_snapshot())
    assert replica.send_request(api.RevokeClient("North")) == api.Done()
    north, _ = load_certificate_tracker(bundles / "replicas/0").get_clients(backup)
    require_promise(not north.serials, "the revoked client has a valid certificate again")


def test_replica_with_a_read_only_bundle_keeps_a_removal(bundles, monkeypatch):
    monkeypatch.setattr("gpsl.deployment.replica_removals.write_file_atomically", Mock(side_effect=OSError))
    bundle = load_bundle(path := bundles / "replicas/0", "replica")
    store_removals(path, bundle, remove_replicas(bundle.replicas, (0, 1)))
    require_promise(
        load_initial_replicas(path, bundle, bundles / "empty").is_removed(2), "an empty disk trusts replica 2"
    )


def test_leader_and_an_outdated_follower_cannot_confirm_a_replaced_package(tmp_path):
    """Replica 2, which knows of a later package, has not answered."""
    confirmations = PackageConfirmations(tmp_path, 3)
    for replica_id in (0, 1):
        confirmations.add_report(replica_id, test_package_confirmations.build_report(5))
    require_promise(not confirmations.confirm_time(5), "the replaced package may run")


def test_one_replica_cannot_convince_the_operator_that_it_is_the_only_one(bundles, monkeypatch):
    """`gpsl run start` would then sign that its package needs no second replica's confirmation."""
    operator = Operator(load_bundle(bundles / "operator", "operator"))
    replicas = remove_replicas(operator.replicas, (0,))
    status = api.ReplicaStatus(0, "leader", 1, 0, "", 2, 2, None, None, replicas=replicas)
    monkeypatch.setattr(operator._connector, "open_connection", AsyncMock())
    for name, replacement in {
        "Connection": Mock(),
        "get_peer_identity": lambda _: Identity("replica", "0", 1),
        "_wait_while_active": AsyncMock(return_value=status),
    }.items():
        monkeypatch.setattr(f"gpsl.deployment.operator.{name}", replacement)
    asyncio.run(operator.call_replica(0, api.GetStatus()))
    require_promise(len(operator.replicas.target_ids) > 1, "the operator has adopted the set")


def test_override_names_a_loss_that_only_an_offline_client_has_seen():
    online_report = test_recovery_override.build_report(5, head=test_recovery_override.HEAD)
    assert find_proven_losses([online_report], 0)
    require_promise(find_proven_losses([replace(online_report, client_heads={})], 0), "no loss is named")


@pytest.mark.slow
def test_step_that_a_restore_has_lost_is_not_trained_with_other_labels(tmp_path):
    """The client does not have the step's link, here because it has lost its state directory."""
    with ChangingDeployment(tmp_path, 1, ["North"]) as deployment:
        data_directory = deployment.get_data_directory("North")
        write_clinic(data_directory, 160, 4, 0)
        start_replicas(deployment)
        deployment.start_client("North")
        options = "--set=training.window_steps=1", "--set=training.pipeline_depth=1", "--pause-at", 2
        deployment.run_operator("run", "start", deployment.cluster_file, *options, "--wait")
        copy_state(deployment, "state", "backup")
        start_replicas(deployment)
        deployment.run_to_step(step := 3)
        deployment.terminate_nodes("North")
        shutil.rmtree(deployment.get_state_directory("North"))
        lost_weights = deployment.export_weights()
        copy_state(deployment, "backup", "state")
        labels_path = data_directory / "labels.csv"
        labels_path.write_text(labels_path.read_text().replace(",0\n", ",1\n"))
        start_replicas(deployment)
        deployment.start_client("North")
        deployment.run_operator("run", "resume", "--pause-at", step)

        def find_outcome():
            status = deployment.get_status()
            is_refused = status["leader"] and status["leader"]["client_problems"]
            return (is_refused or status["run"]["committed_steps"] == step) and status["run"]

        if wait_until(find_outcome)["committed_steps"] == step:
            weights = deployment.export_weights()
            require_promise(all(weights[name].equal(lost_weights[name]) for name in weights), "a second sum")
