"""A restore of all replicas revives no revoked certificate, and repeats no sample order."""

import re
import shutil
from random import Random

import pytest

from tests.cli.harness import Deployment, run_gpsl, wait_until
from tests.cli.image_task import write_clinic

REFUSAL = "is revoked or not registered"
FILE_NAME = "revocations.json"


def start_replicas(deployment):
    for index in range(len(deployment.metrics_ports)):
        (deployment.directory / f"{index}.log").unlink(missing_ok=True)
        deployment.start_replica(index)


def copy_state(deployment, source, target):
    """Stop all replicas, and replace each one's directory under `target` with that under `source`."""
    indices = range(len(deployment.metrics_ports))
    deployment.terminate_nodes(*indices)
    for name in map(str, indices):
        shutil.rmtree(deployment.directory / target / name, ignore_errors=True)
        shutil.copytree(deployment.directory / source / name, deployment.directory / target / name)


def is_refused(deployment, bundle_name):
    bundle, data = deployment.bundles / "clients" / bundle_name, deployment.get_data_directory("North")
    return REFUSAL in "".join(
        run_gpsl("client", "--check", "--bundle", bundle, "--data-dir", data, exit_code=None)
    )


@pytest.mark.slow
@pytest.mark.parametrize("replica_count", [1, 3])
def test_any_one_copy_of_the_revocations_keeps_them_in_effect(replica_count, tmp_path):
    def read_logs():
        return "".join(map(deployment.read_log, range(replica_count)))

    with Deployment(tmp_path, replica_count, ["North", "South", "West", "East"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 8, 2, 0)
        start_replicas(deployment)
        deployment.wait_for_leader()
        copy_state(deployment, "state", "backup")
        start_replicas(deployment)
        changes = [("revoke", "South"), ("renew", "West", "--revoke-old"), ("renew", "North")]
        for arguments in Random(replica_count).sample(changes, len(changes)):
            deployment.run_operator("clients", *arguments, "--timeout", 120)
        deployment.run_operator("clients", "revoke", "East")
        deployment.run_operator("clients", "add", "East", "--issued", deployment.bundles / "clients" / "East")
        client_options = "--bundle", deployment.bundles / "clients" / "North@2"
        deployment.start_client("North", *client_options)
        wait_until(lambda: read_logs().count("uses a new certificate") == replica_count)
        assert is_refused(deployment, "North")
        deployment.get_status()
        deployment.terminate_nodes("North")
        directories = {
            "client": [deployment.get_state_directory("North")],
            "operator": [deployment.bundles / "operator"],
            "replicas": list((deployment.bundles / "replicas").iterdir()),
        }
        contents = {d: (d / FILE_NAME).read_bytes() for paths in directories.values() for d in paths}

        for source in (*directories, "copied file"):
            copy_state(deployment, "backup", "state")
            for directory, content in contents.items():
                (directory / FILE_NAME).unlink(missing_ok=True)
                if directory in directories.get(source, ()):
                    (directory / FILE_NAME).write_bytes(content)
                elif source == "copied file" and directory in directories["replicas"]:
                    (directory / "revocations-operator.json").write_bytes(
                        contents[directories["operator"][0]]
                    )
            start_replicas(deployment)
            if source == "client":
                deployment.start_client("North", *client_options)
            elif source == "operator":
                assert "revoked" in deployment.run_operator("clients", "list", "--timeout", 120).stdout
            wait_until(lambda: read_logs().count("revocations that the ledger had lost") == replica_count)
            names = "North", "North@2", "South", "West", "West@2", "East"
            assert [name for name in names if is_refused(deployment, name)] == ["North", "South", "West"]
            if source == "client":
                deployment.terminate_nodes("North")


@pytest.mark.slow
def test_status_names_the_way_on_when_the_clients_refuse_a_restored_run(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:
        start_replicas(deployment)
        for seed, name in enumerate(("North", "South")):
            write_clinic(deployment.get_data_directory(name), 64, 2, seed)
            deployment.start_client(name)
        start = "run", "start", deployment.cluster_file, "--no-check", "--timeout", 120, "--wait"
        deployment.run_operator(*start, "--set=training.epochs=3", "--pause-at", 2)
        copy_state(deployment, "state", "backup")
        start_replicas(deployment)
        deployment.run_operator("run", "resume", "--pause-at", 6, "--timeout", 120)
        deployment.run_operator("run", "wait", "--step", 6)
        copy_state(deployment, "backup", "state")
        start_replicas(deployment)
        deployment.run_operator("run", "resume", "--timeout", 120)
        wait_until(lambda: "2 of its clients refuse" in deployment.run_operator("status").stdout)
        deployment.run_operator("run", "set", "cluster.departure_timeout_s=2")
        wait_until(lambda: "Timed out" in deployment.run_operator("status").stdout)

        for command in (["status"], ["run", "list"]):
            output = deployment.run_operator(*command).stdout
            assert "--initial-weights" in output and "accept-loss" not in output
        for command in ("accept-loss", "resume"):
            assert "--initial-weights" in deployment.run_operator("run", command, exit_code=1).stderr
        deployment.run_operator("export", "--output", weights_path := tmp_path / "model.safetensors")
        deployment.run_operator("run", "stop")
        deployment.run_operator(*start, "--initial-weights", weights_path)


@pytest.mark.slow
def test_no_run_repeats_the_order_of_one_that_the_ledger_has_lost(tmp_path):
    def start_run(*options):
        arguments = "run", "start", deployment.cluster_file, "--no-check", "--timeout", 120, *options
        return int(re.search(r"sample_order_seed = (\d+)", deployment.run_operator(*arguments).stdout)[1])

    def wipe_replica():
        deployment.terminate_nodes(0)
        shutil.rmtree(deployment.get_state_directory(0))
        start_replicas(deployment)

    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 16, 2, 0)
        start_replicas(deployment)
        deployment.start_client("North")
        seeds = [start_run("--wait")]
        wipe_replica()
        seeds.append(start_run("--wait"))

        wipe_replica()
        (deployment.bundles / "operator" / "has-started-run").unlink()  # As for another operator.
        assert start_run() == seeds[0] == 1
        wait_until(lambda: "a repeated sample order" in deployment.run_operator("status").stdout)
        assert deployment.get_status()["run"]["committed_steps"] == 0
        deployment.run_operator("run", "stop")
        seeds.append(start_run("--wait"))
        assert len(set(seeds)) == 3
