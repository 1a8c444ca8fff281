import re

import pytest

from tests.cli.harness import Deployment, wait_until
from tests.cli.image_task import write_clinic


@pytest.mark.slow
def test_status_shows_the_eta_and_the_log_each_schedule(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 64, 2, seed=0)
        deployment.start_replica(0)
        deployment.wait_for_leader()
        deployment.start_client("North")
        settings = ["epochs=1000000", "window_steps=2", "client_training_fraction=1e-6"]
        deployment.run_operator(
            "run", "start", deployment.cluster_file, *(f"--set=training.{s}" for s in settings)
        )
        wait_until(
            lambda: re.search(r"Speed: [\d.,]+ steps/s, ETA \d", deployment.run_operator("status").stdout)
        )
        wait_until(lambda: "after step 8, the schedule is 2 x" in deployment.read_log(0))
        assert "the schedule starts at 2 x 1" in deployment.read_log(0)
        deployment.run_operator("run", "pause")
        wait_until(lambda: "Speed:" not in deployment.run_operator("status").stdout)
        deployment.terminate_nodes("North", 0)
