"""Trained images stay out of validation on real processes, and every output reports them."""

import json
import shutil

import pytest

from tests.cli.harness import Deployment, run_gpsl
from tests.cli.image_task import write_clinic, write_images, write_labels


def write_overlapping_clinic(directory):
    """Return the rows of both files. Of 13 validation rows, 1 is a training row and 2 are copies."""
    rows = write_clinic(directory, 24, 0, seed=0)
    copies = [[shutil.copy(directory / r[0], directory / f"copy-{r[0]}").name, *r[1:]] for r in rows[:2]]
    validation_rows = [*write_images(directory, "held-out", 10, [0, 1]), *copies, rows[2]]
    write_labels(directory / "validation.csv", validation_rows)
    return rows, validation_rows


def test_client_check_reports_the_samples_that_an_evaluation_would_skip(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_overlapping_clinic(directory := deployment.get_data_directory("North"))
        bundle = deployment.bundles / "clients" / "North"
        result = run_gpsl("client", "--check", "--bundle", bundle, "--data-dir", directory, exit_code=1)
    assert "would skip 3 validation samples" in result.stderr and "'copy-image-000.png'" in result.stderr


@pytest.mark.slow
def test_skipped_samples_are_on_record_through_a_restart_and_a_replaced_host(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:

        def finish_run(*arguments):
            deployment.run_operator("run", *arguments)
            deployment.run_operator("run", "wait")
            result = json.loads(deployment.run_operator("run", "metrics", "--json").stdout)
            assert not (result["missing_clients"] or result["unreadable_samples"])
            return result["sample_count"], result["skipped_samples"]

        north, south = map(deployment.get_data_directory, ["North", "South"])
        rows, validation_rows = write_overlapping_clinic(north)
        south_rows = write_clinic(south, 24, 6, seed=1)
        deployment.start_replica(0)
        for name in ("North", "South"):
            deployment.start_client(name)
        deployment.wait_for_leader()
        start = "start", deployment.cluster_file, "--set", "training.epochs=1"
        assert finish_run(*start) == (16, {"North": 3})
        status = deployment.run_operator("status").stdout
        assert "skips 3 samples of 1 clients" in status and "North skips 3 validation samples" in status
        assert "For 2 of them" in status and "It also skips 1 of 13 validation samples" in status
        assert "skips 3 validation samples" in deployment.read_log("North")

        deployment.terminate_nodes("South", 0)
        shutil.rmtree(deployment.get_state_directory("South"))
        deployment.start_replica(0)
        deployment.start_client("South")
        deployment.wait_for_leader()
        (north / rows[-1][0]).rename(north / "moved.png")
        write_labels(north / "labels.csv", rows[:-1])
        write_labels(north / "validation.csv", [*validation_rows, ["moved.png", *rows[-1][1:]]])
        write_labels(south / "labels.csv", south_rows[:-1])
        assert finish_run("continue", "--epochs", 2) == (16, {"North": 4})

        deployment.run_operator("export", "--output", weights := tmp_path / "model.safetensors")
        write_labels(south / "validation.csv", [*write_images(south, "held-out", 6, [1, 1]), south_rows[-1]])
        assert finish_run(*start, "--initial-weights", weights) == (16, {"North": 4, "South": 1})
        assert finish_run(*start) == (18, {"North": 3})
        deployment.run_operator("report", "--output", report := tmp_path / "report.html")
        assert "may have been trained on, skipped: 3 at 1 clinics" in report.read_text()
