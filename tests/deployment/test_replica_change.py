"""`gpsl replicas change`, and a client behind a proxy with a bandwidth cap."""

import os
from unittest import mock

import pytest
import torch

from gpsl.client.replica_addresses import FILE_NAME
from gpsl.deployment.bundle import ReplicaAddress
from gpsl.deployment.cluster_file import load_cluster_file
from gpsl.deployment.replica_change import check_addresses, check_replica_counts
from gpsl.errors import ConfigurationError
from tests.cli.harness import run_gpsl, wait_until
from tests.cli.image_task import write_clinic
from tests.deployment.changing_deployment import ChangingDeployment
from tests.transport.http_proxy import HttpProxy

CLIENTS = ["North", "South"]
RUN_OPTIONS = ["--set=training.epochs=8", "--set=training.window_steps=2", "--set=training.pipeline_depth=2"]


@pytest.mark.parametrize("counts", [(1, 3), (3, 6), (3, 7), (2, 4)])
def test_a_change_is_refused_unless_the_shared_replicas_are_a_majority_of_both_sets(counts):
    for old_count, new_count in (counts, counts[::-1]):
        with pytest.raises(ConfigurationError, match="could lose committed steps"):
            check_replica_counts(old_count, new_count)


@pytest.mark.parametrize(
    ("hosts", "message"), [("ac", "table 1 has the address of replica 2"), ("xyz", "must keep")]
)
def test_reordered_or_entirely_new_addresses_are_refused(hosts, message):
    with pytest.raises(ConfigurationError, match=message):
        check_addresses([ReplicaAddress(host) for host in "abc"], [ReplicaAddress(host) for host in hosts])


@pytest.mark.slow
def test_a_run_has_the_same_result_across_changes_of_the_replicas(tmp_path):
    with ChangingDeployment(tmp_path, 3, CLIENTS) as deployment, HttpProxy() as proxy:

        def start_client(name, *options):
            deployment.start_client(name, "--records-dir", tmp_path / "records" / name, *options)

        for seed, name in enumerate(CLIENTS):
            write_clinic(deployment.get_data_directory(name), 40, 4, seed)
        for index in range(3):
            deployment.start_replica(index)
        start_client("North")
        start_client("South")
        deployment.run_operator("run", "start", deployment.cluster_file, *RUN_OPTIONS, "--wait")
        expected_weights = deployment.export_weights()

        deployment.terminate_nodes("South")
        with mock.patch.dict(os.environ, HTTPS_PROXY=proxy.url):
            start_client("South", "--max-bandwidth", "8")
        deployment.run_operator("run", "start", deployment.cluster_file, *RUN_OPTIONS, "--pause-at", 10)
        deployment.run_operator("run", "wait", "--step", 10)

        # Interrupted: 3 replicas of the new set are a majority of it, but only the old set may commit.
        deployment.write_change("five", 3, 2)
        deployment.install_bundles("five", 0, 3, 4)
        deployment.run_to_step(30)
        wait_until(lambda: [deployment.list_roles()[index] for index in (0, 3, 4)] == ["recovering"] * 3)
        assert "bundle lists 3 replicas" in deployment.run_operator("status").stdout
        deployment.install_bundles("five", 1, 2)
        deployment.wait_for_all_replicas()
        deployment.run_to_step(40)

        # Afterwards, no address in the clients' bundles answers, and South must remember the new ones.
        deployment.write_change("moved", 1, 4)
        deployment.install_bundles("moved", *range(5))
        deployment.wait_for_all_replicas()
        moved_port = load_cluster_file(deployment.cluster_file).replicas[4].client_port
        for name in CLIENTS:
            path = deployment.get_state_directory(name) / FILE_NAME
            wait_until(lambda path=path: str(moved_port) in path.read_text())
        options = (
            "--bundle",
            deployment.bundles / "clients" / "North",
            "--data-dir",
            deployment.get_data_directory("North"),
        )
        assert f"{moved_port}): connected" in run_gpsl("client", "--check", *options).stdout
        deployment.terminate_nodes(0, "South")
        start_client("South")
        deployment.run_to_step(60)

        deployment.write_change("three", 3, 0)
        deployment.install_bundles("three", 1, 2, 0)
        deployment.terminate_nodes(3, 4)
        deployment.run_operator("run", "resume")
        deployment.run_operator("run", "wait")
        torch.testing.assert_close(deployment.export_weights(), expected_weights, rtol=0, atol=0)
        operator_bundle = deployment.bundles / "operator"
        deployment.run_operator("audit", "--bundle", operator_bundle, "--records", tmp_path / "records")
        assert len(set(proxy.targets)) == 9
