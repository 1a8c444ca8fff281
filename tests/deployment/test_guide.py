"""Follows docs/guides/operator.md, with one process for each node."""

import json
import shutil
from collections import Counter

import pytest
import safetensors.torch
import torch

from gpsl.audit.sample_lookup import find_sample_uses
from gpsl.model.metrics import compute_default_metrics
from tests.cli.harness import Deployment, run_gpsl, scrape_metrics, wait_until
from tests.cli.image_task import build_unsplit_model, load_images, write_clinic, write_images, write_labels

VALIDATION_COUNT = 12


def export_weights(deployment, *options):
    path = deployment.directory / "exported.safetensors"
    deployment.run_operator("export", "--output", path, *options)
    return safetensors.torch.load(path.read_bytes())


def are_equal(weights, other_weights):
    return weights.keys() == other_weights.keys() and all(
        torch.equal(tensor, other_weights[key]) for key, tensor in weights.items()
    )


def audit_records(deployment, names):
    records = deployment.directory / "records"
    for name in names:
        shutil.copytree(deployment.get_state_directory(name) / "records", records / name)
    result = run_gpsl("audit", "--bundle", deployment.bundles / "operator", "--records", records, "--json")
    audit = json.loads(result.stdout)
    assert audit["passed"]
    return audit


def find_uses(deployment, name, sample_id):
    """Return the epoch and the step of each committed use of a sample."""
    directory = deployment.get_state_directory(name)
    lookup = find_sample_uses(sample_id, directory / "sample-lists", directory / "records")
    return [(use.epoch, use.step) for use in lookup.uses if use.is_committed]


def test_guide_from_init_to_second_run(tmp_path):
    sample_counts = {"North": 100, "St. Mary's (Süd)": 61, "West": 40, "Late": 30}
    remaining_names = ["North", "St. Mary's (Süd)", "Late"]
    with Deployment(tmp_path, 3, list(sample_counts)[:3]) as deployment:
        run_operator = deployment.run_operator
        for seed, (name, sample_count) in enumerate(sample_counts.items()):
            write_clinic(deployment.get_data_directory(name), sample_count, VALIDATION_COUNT, seed)

        # Start the replicas and the clinics.
        for replica in range(3):
            deployment.start_replica(replica)
        for name in list(sample_counts)[:3]:
            deployment.start_client(name)
        deployment.wait_for_leader()
        run_operator(
            "run", "start", deployment.cluster_file, "--set", "training.epochs=3", "--pause-at", 10, "--wait"
        )
        first_run_id = deployment.get_status()["run"]["run_id"]
        assert "has not finished" in run_operator("run", "start", deployment.cluster_file, exit_code=1).stderr

        # Add a clinic: issue its bundle, check its files and connections, and then register it.
        late_bundle = deployment.bundles / "clients" / "Late"
        run_operator("clients", "add", "Late", "--issue-only")
        check = run_gpsl(
            "client", "--check", "--bundle", late_bundle, "--data-dir", deployment.get_data_directory("Late")
        )
        assert check.stdout.count("TLS works") == 3
        assert "Training samples: 30, of which 0 are unreadable" in check.stdout
        assert "Late" not in deployment.get_clients()
        run_operator("clients", "add", "Late", "--issued", late_bundle)
        deployment.start_client("Late")

        # Revoke one.
        run_operator("clients", "revoke", "west")
        west = deployment.get_clients()["West"]
        assert west["state"] == "revoked"
        assert west["dropped_samples"] == 40 - west["used_samples"] > 0
        assert (
            f"West: revoked after step 10, {west['dropped_samples']} samples" in run_operator("status").stdout
        )
        wait_until(lambda: "revoked or not registered" in deployment.read_log("West"))

        # Kill the leader during training, restart it, and finish.
        run_operator("run", "resume", "--pause-at", 50)
        run_operator("run", "wait", "--step", 12)
        old_leader = deployment.wait_for_leader()
        deployment.processes[old_leader].kill()
        deployment.processes[old_leader].wait()
        assert deployment.wait_for_leader() != old_leader
        assert deployment.get_status()["replicas"][old_leader]["role"] == "unreachable"
        deployment.start_replica(old_leader)
        run_operator("run", "resume")
        run_operator("run", "wait")
        run = deployment.get_status()["run"]
        used_samples = west["used_samples"] + 3 * (100 + 61) + 2 * 30
        assert (run["phase"], run["committed_steps"]) == ("finished", -(-used_samples // 8))
        dropped_samples = west["dropped_samples"] + 2 * 40
        assert run["dropped_samples"] == dropped_samples
        wait_until(
            lambda: all(r["role"] in ("leader", "follower") for r in deployment.get_status()["replicas"])
        )
        for port in deployment.metrics_ports:
            wait_until(
                lambda port=port: scrape_metrics(port).get("gpsl_committed_steps") == run["committed_steps"]
            )
            assert scrape_metrics(port)["gpsl_dropped_samples"] == dropped_samples

        # Evaluate and export. Plain PyTorch reproduces the pooled and the per-clinic metrics.
        evaluation = json.loads(run_operator("run", "metrics", "--json").stdout)
        assert evaluation["step"] == run["committed_steps"]
        assert [client["name"] for client in evaluation["clients"]] == remaining_names
        assert (evaluation["missing_clients"], evaluation["unreadable_samples"]) == (["West"], {})
        assert "St. Mary's (Süd)" in run_operator("run", "metrics").stdout
        final_weights = export_weights(deployment)
        model = build_unsplit_model()
        model.load_state_dict(final_weights)
        for names, result in [
            (remaining_names, evaluation),
            *(([c["name"]], c) for c in evaluation["clients"]),
        ]:
            samples = [
                s for n in names for s in load_images(deployment.get_data_directory(n), "validation.csv")
            ]
            images, labels = torch.utils.data.default_collate(samples)
            assert result["sample_count"] == len(labels)
            outputs = model(images).detach()
            loss = torch.nn.functional.binary_cross_entropy_with_logits(outputs, labels).item()
            expected = compute_default_metrics(outputs, labels) | {"loss": loss}
            assert result["metrics"] == pytest.approx(expected, rel=1e-4)
            assert ((outputs > 0) == labels.bool()).float().mean() > 0.9
        assert not are_equal(export_weights(deployment, "--step", 10), final_weights)
        refusal = run_operator("export", "--output", tmp_path / "absent", "--step", 11, exit_code=1)
        assert "the kept steps are 10, 20, " in refusal.stderr

        # Audit from copies of the clinics' records, and write the report.
        audit = audit_records(deployment, sample_counts)
        assert (audit["run_id"], audit["dropped_samples"]) == (first_run_id, dropped_samples)
        sources = ["--bundle", deployment.bundles / "operator", "--records", tmp_path / "records"]
        run_gpsl("report", *sources, "--output", tmp_path / "report.html")
        assert "West" in (tmp_path / "report.html").read_text()

        # A second run on the same cluster and bundles. At learning rate 0, it keeps its initial weights.
        weights_path = tmp_path / "model.safetensors"
        run_operator("export", "--output", weights_path)
        overrides = ["--set", "task.learning_rate=0.0", "--set", "training.max_steps=3"]
        run_operator(
            "run", "start", deployment.cluster_file, *overrides, "--initial-weights", weights_path, "--wait"
        )
        second_run = deployment.get_status()["run"]
        assert second_run["run_id"] != first_run_id
        assert (second_run["committed_steps"], second_run["dropped_samples"]) == (3, 0)
        assert are_equal(export_weights(deployment), final_weights)
        assert not are_equal(
            export_weights(deployment, "--run", first_run_id[:8], "--step", 10), final_weights
        )

        deployment.terminate_nodes(*deployment.processes)
        messages = [json.loads(line)["message"] for line in deployment.read_log("North").splitlines()]
        for run_id in (first_run_id, second_run["run_id"]):
            assert any(message.startswith(f"joined run {run_id}") for message in messages)


@pytest.mark.slow
def test_clinic_data_changes_during_an_epoch(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:
        run_operator, directory = deployment.run_operator, deployment.get_data_directory("North")
        rows = write_clinic(directory, 65, VALIDATION_COUNT, seed=0)
        write_clinic(deployment.get_data_directory("South"), 40, VALIDATION_COUNT, seed=1)
        deployment.start_replica(0)
        deployment.start_client("North")
        deployment.start_client("South")
        deployment.wait_for_leader()
        run_operator(
            "run", "start", deployment.cluster_file, "--set", "training.epochs=2", "--pause-at", 4, "--wait"
        )

        # While the client is stopped, an unused file is damaged, and the CSV is re-sorted and extended.
        deployment.terminate_nodes("North")
        sample_ids = [row[0] for row in rows]
        corrupt_id = next(id_ for id_ in sample_ids if not find_uses(deployment, "North", id_))
        contents = (directory / corrupt_id).read_bytes()
        (directory / corrupt_id).write_bytes(contents[:40])
        new_rows = write_images(directory, "added", 8, seed=2)
        write_labels(directory / "labels.csv", new_rows + rows[::-1])
        deployment.start_client("North")

        # The remaining 104 samples fill 13 steps exactly.
        run_operator("run", "resume", "--pause-at", 13)
        run_operator("run", "wait", "--step", 13)
        run = deployment.get_status()["run"]
        assert (run["dropped_samples"], run["unreadable_samples"], run["departures"]) == (1, {"North": 1}, [])
        assert corrupt_id in deployment.read_log("North")
        assert corrupt_id not in deployment.read_log(0)

        # The repaired file and the new ones enter the second epoch, which the other clinic leaves.
        (directory / corrupt_id).write_bytes(contents)
        run_operator("run", "resume", "--pause-at", 15)
        run_operator("run", "wait", "--step", 15)
        deployment.terminate_nodes("South")
        deployment.start_client("South", "--leave")
        assert deployment.processes["South"].wait() == 0
        south = deployment.get_clients()["South"]
        assert (south["state"], south["used_samples"] + south["dropped_samples"]) == ("departed", 40)
        run_operator("run", "resume")
        run_operator("run", "wait")

        audit = audit_records(deployment, ["North", "South"])
        assert [(drop["kind"], drop["client"], drop["sample_count"]) for drop in audit["drops"]] == [
            ("unreadable", "North", 1),
            ("departure", "South", south["dropped_samples"]),
        ]
        step_sizes = Counter()
        for sample_id in sample_ids + [row[0] for row in new_rows]:
            uses = [use for use in find_uses(deployment, "North", sample_id) if use[0] < 2]
            is_in_first_epoch = sample_id in sample_ids and sample_id != corrupt_id
            assert [epoch for epoch, _ in uses] == ([0, 1] if is_in_first_epoch else [1])
            step_sizes.update(step for _, step in uses)
        for index in range(40):
            step_sizes.update(step for _, step in find_uses(deployment, "South", f"image-{index:03d}.png"))
        assert {step_sizes[step] for step in range(1, audit["committed_steps"])} == {8}
        lookup = run_gpsl(
            "audit", "--sample-id", corrupt_id, "--state-dir", deployment.get_state_directory("North")
        )
        assert f"epoch 1, step {find_uses(deployment, 'North', corrupt_id)[0][1]}\n" in lookup.stdout
        deployment.terminate_nodes(0, "North")


@pytest.mark.slow
def test_operator_sees_every_omitted_sample(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:
        run_operator = deployment.run_operator
        north, south = map(deployment.get_data_directory, ("North", "South"))
        write_clinic(north, 42, VALIDATION_COUNT, seed=0)
        rows = write_clinic(south, 21, VALIDATION_COUNT, seed=1)
        for name in ("image-005.png", "held-out-001.png", "held-out-007.png"):
            (north / name).unlink()
        deployment.start_replica(0)
        deployment.start_client("North")
        deployment.start_client("South")
        deployment.wait_for_leader()
        overrides = ["--set=training.epochs=2", "--set=cluster.departure_timeout_s=24"]
        run_operator("run", "start", deployment.cluster_file, *overrides, "--pause-at", 2, "--wait")

        # A labels file without rows delays the next epoch, instead of leaving the clinic out of it.
        write_labels(south / "labels.csv", [])
        run_operator("run", "resume")
        wait_until(lambda: "South: its dataset is empty, but had 21" in run_operator("status").stdout)
        write_labels(south / "labels.csv", rows)
        run_operator("run", "wait")

        # The 124 readable samples leave the last step incomplete. The counts are not those of its loan.
        counts = {
            name: [client[key] for key in ("sample_count", "used_samples", "dropped_samples")]
            for name, client in deployment.get_clients().items()
        }
        assert counts == {"North": [42, 41, 1], "South": [21, 21, 0]}
        run = deployment.get_status()["run"]
        assert (run["committed_steps"], run["unreadable_samples"]) == (16, {"North": 1})
        audit = audit_records(deployment, ["North", "South"])
        (decile,) = [entry["decile"] for entry in audit["deciles"] if entry["dropped"]]
        assert run["dropped_by_size_decile"][decile - 1] == 1
        status = run_operator("status").stdout
        assert (
            "Dropped samples: 2\nIncomplete epochs (2):\n  epoch index 1 lacks 1 of 63 registered" in status
        )
        assert "2 unreadable samples" in status
        evaluation = json.loads(run_operator("run", "metrics", "--json").stdout)
        assert (evaluation["sample_count"], evaluation["unreadable_samples"]) == (22, {"North": 2})
        assert "left out: North: 2" in run_operator("run", "metrics").stdout
        deployment.terminate_nodes(*deployment.processes)
