"""A process whose device has failed is replaced, and the run loses neither a sample nor its evaluation."""

import json

import pytest

from tests.cli.harness import Deployment
from tests.cli.image_task import write_clinic

TASK_NAME = "tests.cli.image_task:FailingDeviceTask"


@pytest.mark.slow
@pytest.mark.parametrize("is_permanent", [False, True])
def test_run_survives_a_device_error_of_its_client_and_of_its_evaluation(tmp_path, is_permanent):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 32, 8, 0)
        deployment.start_replica(0)
        deployment.start_client("North", "--task", TASK_NAME)
        settings = f'--set=training.task="{TASK_NAME}"', f'--set=task.trigger_directory="{tmp_path}"'
        options = "--no-check", "--timeout", 120, "--pause-at", 1, "--wait"
        deployment.run_operator("run", "start", deployment.cluster_file, *settings, *options)
        (tmp_path / "forward").write_text(str(int(not is_permanent)))
        (tmp_path / "metrics").write_text("100" if is_permanent else "1")
        deployment.run_operator("run", "resume")
        result = deployment.run_operator("run", "wait", "--timeout", 120, exit_code=int(is_permanent))
        assert "the trainer's device failed" in deployment.read_log(0)
        if is_permanent:
            assert "illegal memory access" in result.stderr
        else:
            assert "restarting, because the device cpu has failed" in deployment.read_log("North")
            assert json.loads(deployment.run_operator("run", "metrics", "--json").stdout)["sample_count"] == 8
            assert deployment.get_status()["run"]["dropped_samples"] == 0
