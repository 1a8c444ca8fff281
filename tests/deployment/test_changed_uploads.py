"""A clinic withdraws an image and corrects a label after it has uploaded both."""

import json

import pytest

from gpsl.client.validation.upload_checksums import FILE_NAME
from gpsl.sampling import build_sample_order
from tests.cli.harness import Deployment, run_gpsl, wait_until
from tests.cli.image_task import load_images, write_clinic, write_labels
from tests.deployment.test_guide import are_equal, audit_records, export_weights

TASK_NAME = "tests.cli.image_task:FrozenImageTask"
ORDER_SEED = 5


@pytest.mark.slow
def test_stored_rows_follow_a_deleted_file_and_a_corrected_label(tmp_path):
    with Deployment(tmp_path, 3, ["North", "South"]) as deployment:
        run_operator, directory = deployment.run_operator, deployment.get_data_directory("North")

        def start_run(*options):
            settings = (
                f"task={TASK_NAME}",
                f"sample_order_seed={ORDER_SEED}",
                "client_chunk_size=4",
                "window_steps=1",
                "pipeline_depth=1",
            )
            run_operator(
                "run", "start", deployment.cluster_file, *(f"--set=training.{s}" for s in settings), *options
            )

        def look_up_sample(index, exit_code):
            arguments = "--sample-id", rows[index][0], "--state-dir", deployment.get_state_directory("North")
            return run_gpsl("audit", *arguments, exit_code=exit_code).stdout

        rows = write_clinic(directory, 65, 4, seed=0)
        write_clinic(deployment.get_data_directory("South"), 40, 4, seed=1)
        # A burst of missing files at the other clinic holds training.
        hidden_paths = sorted(deployment.get_data_directory("South").glob("image-*"))[5:]
        hidden_paths = [path.rename(path.with_suffix(".hidden")) for path in hidden_paths]
        for replica in range(3):
            deployment.start_replica(replica)
        deployment.start_client("North", "--task", TASK_NAME)
        deployment.start_client("South", "--task", TASK_NAME)
        deployment.wait_for_leader()
        start_run("--set=training.max_prefetch_bytes=10000000")
        corrected, deleted = build_sample_order(len(rows), ORDER_SEED, 0, 0)[[-9, -2]]
        wait_until(lambda: "was not used up to step" in look_up_sample(deleted, None))
        wait_until(lambda: "limited by:\n  South: " in run_operator("status").stdout)

        deployment.terminate_nodes("North")
        (directory / rows[deleted][0]).unlink()
        rows[corrected][1] ^= 1
        write_labels(directory / "labels.csv", rows)
        deployment.start_client("North", "--task", TASK_NAME)
        wait_until(lambda: "was withdrawn" in look_up_sample(deleted, 1))
        deployment.kill_node(deployment.wait_for_leader())
        deployment.terminate_nodes("South")
        for path in hidden_paths:
            path.rename(path.with_suffix(".png"))
        deployment.start_client("South", "--task", TASK_NAME)
        deployment.wait_for_leader()
        run_operator("run", "wait")
        wait_until(lambda: "epoch 0, and was used in one of steps" in look_up_sample(corrected, None))
        assert "was used" in look_up_sample(corrected, 0) and "was used" not in look_up_sample(deleted, 1)
        drops = audit_records(deployment, ["North", "South"])["drops"]
        assert [(drop["client"], drop["sample_count"]) for drop in drops if drop["sample_count"]] == [
            ("North", 1)
        ]

        weights = export_weights(deployment)
        start_run("--wait")
        assert are_equal(export_weights(deployment), weights)


@pytest.mark.slow
def test_final_evaluation_omits_a_validation_image_that_was_deleted_after_its_upload(tmp_path):
    with Deployment(tmp_path, 1, ["North", "South"]) as deployment:
        directory = deployment.get_data_directory("North")
        write_clinic(directory, 40, 6, seed=0)
        write_clinic(deployment.get_data_directory("South"), 40, 4, seed=1)
        deployment.start_replica(0)
        deployment.start_client("North", "--task", TASK_NAME)
        deployment.wait_for_leader()
        settings = f"--set=training.task={TASK_NAME}", "--set=training.max_prefetch_bytes=10000000"
        deployment.run_operator("run", "start", deployment.cluster_file, *settings)

        (checksums_path,) = wait_until(lambda: list(tmp_path.glob(f"state/North/records/*/{FILE_NAME}")))
        deployment.terminate_nodes("North")
        checksums = checksums_path.read_bytes()
        (directory / load_images(directory, "validation.csv").sample_ids[5]).unlink()
        deployment.start_client("North", "--task", TASK_NAME)
        wait_until(lambda: checksums_path.read_bytes() != checksums)
        deployment.start_client("South", "--task", TASK_NAME)
        deployment.run_operator("run", "wait")
        result = json.loads(deployment.run_operator("run", "metrics", "--json").stdout)
        assert [client["sample_count"] for client in result["clients"]] == [5, 4]
