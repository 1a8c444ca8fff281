"""`gpsl reissue`, and the binding of a state directory to its cluster."""

import json
import shutil

import uvloop

from gpsl.client.check import check_connections
from gpsl.deployment.bundle import ClientRegistration, load_bundle, read_bundle_file
from gpsl.deployment.operator import Operator
from gpsl.deployment.provision import reissue_cluster
from tests.cli.harness import Deployment, run_gpsl, wait_until


def check_connection(bundle_directory):
    (result,) = uvloop.run(check_connections(load_bundle(bundle_directory, "client"))).values()
    return result


def read_client_identities(directory):
    return {path.name: load_bundle(path, "client").identity for path in (directory / "clients").iterdir()}


def test_reissued_bundles_keep_the_state_and_the_clients(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South", "East"]) as deployment:
        run_operator, old_bundles = deployment.run_operator, deployment.bundles
        state_directory = deployment.get_state_directory(0)
        deployment.start_replica(0)
        deployment.wait_for_leader()
        run_operator("clients", "add", "Late")
        run_operator("clients", "renew", "North", "--revoke-old")
        run_operator("clients", "revoke", "South")
        run_operator("run", "start", deployment.cluster_file, "--no-check", "--pause-at", 0)
        run_operator("clients", "drop", "East")
        wait_until(lambda: deployment.get_status()["run"]["build"])
        expected_clients, expected_run = deployment.get_clients(), deployment.get_status()["run"]

        # The leader and a state directory give the same roster. The latter needs no valid certificate.
        run_operator("reissue", "--output-dir", tmp_path / "online")
        run_operator("reissue", "--replica", 0, "--output-dir", tmp_path / "replica")
        refusal = run_operator("reissue", "--replica", 1, "--output-dir", tmp_path / "absent", exit_code=1)
        assert "--replica 1: the replicas are 0" in refusal.stderr
        deployment.terminate_nodes(0)
        bundle_path = old_bundles / "replicas" / "0" / "bundle.json"
        bundle_path.write_text(
            json.dumps(json.loads(bundle_path.read_text()) | {"expires_at": "2020-01-02T00:00:00Z"})
        )
        sources = ["--bundle", bundle_path.parent, "--state-dir", state_directory]
        assert "gpsl reissue" in run_gpsl("coordinator", *sources, exit_code=1).stderr
        run_gpsl("reissue", *sources, "--output-dir", tmp_path / "replica host")
        (description_path,) = (tmp_path / "replica host").iterdir()
        assert "PRIVATE KEY" not in description_path.read_text()
        run_gpsl("reissue", "--description", description_path, "--output-dir", tmp_path / "offline")
        options = ["--description", bundle_path, "--output-dir", tmp_path / "absent"]
        assert "is not a file from" in run_gpsl("reissue", *options, exit_code=1).stderr
        identities = read_client_identities(tmp_path / "offline")
        assert identities == read_client_identities(tmp_path / "online")
        assert identities.keys() == {"North", "East", "Late"}

        # A replacement of one replica's bundle works with the old bundles of the others.
        shutil.rmtree(bundle_path.parent)
        (tmp_path / "replica").rename(bundle_path.parent)
        deployment.start_replica(0)
        deployment.wait_for_leader()
        wait_until(
            lambda: check_connection(old_bundles / "clients" / "Late").detail.endswith("and registered")
        )
        deployment.terminate_nodes(0)

        # A new CA refuses the old bundles, although a client's has the same name and serial number.
        deployment.bundles = tmp_path / "offline"
        deployment.start_replica(0)
        deployment.wait_for_leader()
        assert (deployment.get_clients(), deployment.get_status()["run"]) == (expected_clients, expected_run)
        for name in identities:
            assert (
                check_connection(deployment.bundles / "clients" / name).detail == "connected and registered"
            )
        for directory in (old_bundles / "clients" / "Late", old_bundles / "operator"):
            shutil.copy(deployment.bundles / "operator" / "ca.pem", directory)
        assert not check_connection(old_bundles / "clients" / "Late").is_authenticated
        assert "unreachable" in run_gpsl("status", "--bundle", old_bundles / "operator", exit_code=1).stdout
        run_operator("clients", "add", "South")
        assert check_connection(deployment.bundles / "clients" / "South").detail == "connected and registered"

        # Another `gpsl init` is another cluster, even from the same files.
        clients_file = tmp_path / "clinics.csv"
        run_gpsl(
            "init", deployment.cluster_file, "--clients", clients_file, "--output-dir", tmp_path / "other"
        )
        sources = ["--bundle", tmp_path / "other" / "replicas" / "0", "--state-dir", state_directory]
        for command in (["coordinator"], ["reissue", "--output-dir", tmp_path / "absent"]):
            assert "belongs to another cluster" in run_gpsl(*command, *sources, exit_code=1).stderr
        sources[1] = tmp_path / "other" / "operator"
        refusal = run_gpsl("reissue", "--output-dir", tmp_path / "absent", *sources, exit_code=1)
        assert "belongs to another cluster" in refusal.stderr
        assert not (tmp_path / "absent").exists()
        deployment.terminate_nodes(0)


def test_unsafe_name_in_the_roster_gets_no_bundle(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        template = read_bundle_file(deployment.bundles / "replicas" / "0")
    clients = [*template.clients, ClientRegistration("../../escaped", 1)]
    assert reissue_cluster(tmp_path / "new", template, template.clients, clients) == ["../../escaped"]
    assert read_client_identities(tmp_path / "new").keys() == {"North"}
    assert not (tmp_path / "escaped").exists()


def test_replica_bundle_is_reissued_without_a_leader_if_a_replica_answers(tmp_path):
    with Deployment(tmp_path, 3, ["North"]) as deployment:
        arguments = "reissue", "--replica", 2, "--output-dir", tmp_path / "reissued", "--timeout", 1
        assert "no leader" in deployment.run_operator(*arguments, exit_code=1).stderr
        deployment.start_replica(0)
        operator = Operator(load_bundle(deployment.bundles / "operator", "operator"))
        wait_until(lambda: not isinstance(uvloop.run(operator.get_statuses())[0], str))
        deployment.run_operator(*arguments)
        reissued, original = map(read_bundle_file, (tmp_path / "reissued", deployment.bundles / "replicas/2"))
        assert (reissued.clients, reissued.replicas) == (original.clients, original.replicas)


def test_stale_description_is_refused_or_gets_the_operators_revocations(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:
        state_directory, stale_directory = deployment.get_state_directory(0), tmp_path / "stale"
        deployment.start_replica(0)
        wait_until(lambda: deployment.get_status().get("registered_clients") == 2)
        deployment.terminate_nodes(0)
        shutil.copytree(state_directory, stale_directory)
        describe = ["reissue", "--bundle", deployment.bundles / "replicas" / "0", "--output-dir", tmp_path]
        run_gpsl(*describe, "--state-dir", stale_directory)
        deployment.start_replica(0)
        deployment.run_operator("clients", "revoke", "South")
        deployment.run_operator("clients", "add", "Late")

        assert "may be stale" in run_gpsl(*describe, "--state-dir", stale_directory, exit_code=1).stderr
        reissue = ["reissue", "--description", tmp_path / "cluster.json", "--output-dir"]
        refusal = deployment.run_operator(*reissue, tmp_path / "absent", exit_code=1)
        assert "roster in 1 clients, such as 'Late'" in refusal.stderr and not (tmp_path / "absent").exists()
        deployment.terminate_nodes(0)
        deployment.run_operator(*reissue, tmp_path / "offline")
        assert read_client_identities(tmp_path / "offline").keys() == {"North"}

        deployment.start_replica(0)
        deployment.wait_for_leader()
        run_gpsl(*describe, "--state-dir", state_directory)
        deployment.run_operator(*reissue, tmp_path / "current")
        assert read_client_identities(tmp_path / "current").keys() == {"North", "Late"}

        # The new bundles carry the revocations through a restore.
        deployment.terminate_nodes(0)
        shutil.rmtree(state_directory)
        stale_directory.rename(state_directory)
        deployment.bundles = tmp_path / "current"
        deployment.start_replica(0)
        deployment.wait_for_leader()
        wait_until(lambda: deployment.get_clients()["South"]["state"] == "revoked")
