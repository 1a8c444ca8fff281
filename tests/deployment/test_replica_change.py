"""`gpsl replicas change`, and a client behind a proxy with a bandwidth cap."""

import os
import re
import shutil
from unittest import mock

import pytest
import torch

from gpsl.deployment.bundle import load_bundle
from tests.cli.harness import run_gpsl, wait_until
from tests.cli.image_task import write_clinic
from tests.deployment.changing_deployment import ChangingDeployment
from tests.transport.http_proxy import HttpProxy

CLIENTS = ["North", "South"]
RUN_OPTIONS = [
    "--set=training.epochs=8",
    "--set=training.window_steps=2",
    "--set=training.pipeline_depth=2",
    "--set=training.sample_order_seed=1",
]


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

        # Replicas 3 and 4 do not run yet, so the change waits and the old set trains.
        deployment.begin_change(0, 1, 2, 3, 4)
        deployment.run_to_step(20)
        result = deployment.run_operator("replicas", "wait", "--timeout", 1, exit_code=1)
        assert "replica 4 is unreachable" in result.stderr
        for replica_id in (3, 4):
            deployment.start_replica(replica_id)
        deployment.run_to_step(30)
        deployment.run_operator("replicas", "wait")

        # This removes the leader, and every replica that the clients' bundles name.
        deployment.begin_change(3, 4, 5)
        deployment.start_replica(5)
        deployment.run_operator("replicas", "wait")
        deployment.run_to_step(40)
        assert list(deployment.get_roles()) == [3, 4, 5]
        options = (
            "--bundle",
            deployment.bundles / "clients/North",
            "--data-dir",
            deployment.get_data_directory("North"),
        )
        check_output = run_gpsl("client", "--check", *options).stdout
        assert re.search(r"Replica 5 \(.*\): connected", check_output)
        deployment.terminate_nodes(0, 1, 2, 3, "South")
        shutil.rmtree(deployment.get_state_directory(3))
        deployment.start_replica(3)
        start_client("South")
        wait_until(lambda: deployment.get_roles()[3] == "follower")
        deployment.terminate_nodes(4)
        deployment.run_to_step(60)

        deployment.start_replica(0)
        wait_until(lambda: "replica 0 has been removed from the cluster" in deployment.read_log(5))
        options = (
            "--bundle",
            deployment.bundles / "replicas/3",
            "--state-dir",
            deployment.get_state_directory(3),
        )
        run_gpsl("reissue", *options, "--output-dir", tmp_path)
        run_gpsl("reissue", "--description", tmp_path / "cluster.json", "--output-dir", tmp_path / "reissued")
        assert load_bundle(tmp_path / "reissued/replicas/5", "replica").replicas.voter_ids == (3, 4, 5)

        deployment.run_operator("run", "resume")
        deployment.run_operator("run", "wait")
        torch.testing.assert_close(deployment.export_weights(), expected_weights, rtol=0, atol=0)
        operator_bundle = deployment.bundles / "operator"
        deployment.run_operator("audit", "--bundle", operator_bundle, "--records", tmp_path / "records")
        assert len(set(proxy.targets)) == 6


@pytest.mark.slow
def test_a_removed_leader_neither_locks_out_the_operator_nor_is_trusted_at_its_address(tmp_path):
    with ChangingDeployment(tmp_path, 3, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 8, 4, 0)
        for replica_id in range(3):
            deployment.start_replica(replica_id)
        leader_id = deployment.wait_for_leader()
        first_file = shutil.copy(deployment.cluster_file, tmp_path / "first.toml")
        deployment.begin_change(*sorted({0, 1, 2} - {leader_id}))
        deployment.run_operator("clients", "list")
        deployment.run_operator("replicas", "wait")

        deployment.run_operator("replicas", "change", first_file, "--output-dir", tmp_path / "undo")
        problems = {
            replica["replica_id"]: replica["problem"] for replica in deployment.get_status()["replicas"]
        }
        assert problems[3] == f"it runs with the bundle of replica {leader_id} instead of replica 3"
        deployment.start_client("North")
        wait_until(lambda: "does not have the certificate of replica 3" in deployment.read_log("North"))


@pytest.mark.slow
def test_a_client_without_a_current_address_reports_it_and_rejoins_with_a_renewed_bundle(tmp_path):
    with ChangingDeployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 40, 4, 0)
        deployment.start_replica(0)
        output = deployment.run_operator("replicas", "wait").stdout
        assert re.search(
            r"must list one of \S+:\d+ as replica 0\. Only a bundle older than a move of replica 0", output
        )
        deployment.begin_change(1)
        deployment.start_replica(1)
        assert re.search("now 1, .*gpsl clients renew", deployment.run_operator("replicas", "wait").stdout)
        deployment.terminate_nodes(0)

        deployment.start_client("North")
        pattern = '"level": "error".*no replica is reachable .*gpsl clients renew'
        wait_until(lambda: re.search(pattern, deployment.read_log("North")))

        deployment.terminate_nodes("North")
        shutil.rmtree(bundle := deployment.bundles / "clients/North")
        deployment.run_operator("clients", "renew", "North", "--output-dir", bundle)
        deployment.start_client("North")
        deployment.run_operator("run", "start", deployment.cluster_file, "--wait")


@pytest.mark.slow
def test_a_kept_replica_refuses_a_removed_one_after_the_loss_of_its_disk(tmp_path):
    with ChangingDeployment(tmp_path, 3, ["North"]) as deployment:
        for replica_id in range(3):
            deployment.start_replica(replica_id)
        deployment.wait_for_leader()
        deployment.begin_change(0, 1, 3)
        deployment.start_replica(3)
        deployment.run_operator("replicas", "wait")
        wait_until(lambda: "the replicas are 0, 1, 3 (stable)" in deployment.read_log(0))
        deployment.terminate_nodes(0, 1, 2, 3)
        shutil.rmtree(deployment.get_state_directory(0))
        (tmp_path / "0.log").unlink()
        for replica_id in (0, 2):
            deployment.start_replica(replica_id)
        wait_until(lambda: "replica 2 has been removed from the cluster" in deployment.read_log(0))
        for replica_id in (1, 3):
            deployment.start_replica(replica_id)
        wait_until(lambda: sorted(deployment.get_roles().values()) == ["follower", "follower", "leader"])
