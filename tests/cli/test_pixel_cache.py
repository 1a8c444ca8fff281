"""Loader processes, the pixel cache and the sampled check, on a real client."""

import time

import pytest

from tests.cli.harness import Deployment, run_gpsl_process, wait_until
from tests.cli.image_task import TASK_NAME, ImageTask, replace_labels, write_clinic

IMAGE_COUNT = 64


class SlowImageTask(ImageTask):
    def load_dataset(self, client):
        dataset = super().load_dataset(client)
        dataset.transform = lambda image: time.sleep(0.05) or image
        return dataset


@pytest.mark.slow
def test_status_recommends_the_cache_which_a_withdrawal_reaches(tmp_path):
    task_name = f"{__name__}:SlowImageTask"
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        rows = write_clinic(data_directory := deployment.get_data_directory("North"), IMAGE_COUNT, 4, seed=0)
        settings = deployment.cluster_file.read_text().replace(TASK_NAME, task_name)
        deployment.cluster_file.write_text(settings.replace("automatic_schedule = true", "epochs = 1000"))
        (policy_path := tmp_path / "policy.toml").write_text("max_loader_processes = 2")
        options, cache_directory = ["--task", task_name, "--policy", policy_path], tmp_path / "pixels"
        deployment.start_replica(0)
        deployment.start_client("North", *options)
        deployment.wait_for_leader()
        deployment.run_operator_process("run", "start", deployment.cluster_file, "--no-check")
        wait_until(lambda: "--pixel-cache-dir" in deployment.run_operator("status").stdout)
        deployment.terminate_nodes("North")
        assert "load on one core" not in deployment.read_log("North")

        def count_entries():
            return sum(len(path.name) == 32 for path in cache_directory.glob("*/*"))

        bundle_options = "--bundle", deployment.bundles / "clients/North", "--data-dir", data_directory
        output = run_gpsl_process("client", *bundle_options, "--check", "--max-samples", 10).stdout
        assert f"Training samples: 10 read of {IMAGE_COUNT}, of which 0" in output
        assert "Validation samples: 4, of which 0" in output and "the other samples were not read" in output
        deployment.start_client("North", *options, "--pixel-cache-dir", cache_directory)
        wait_until(lambda: count_entries() >= IMAGE_COUNT)
        wait_until(lambda: "--pixel-cache-dir" not in deployment.run_operator("status").stdout)
        deployment.run_operator("run", "pause")
        replace_labels(data_directory, rows[:8])
        wait_until(lambda: count_entries() <= 8 + 4)
        deployment.terminate_nodes("North", 0)
