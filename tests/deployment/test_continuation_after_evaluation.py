"""An evaluation before a continuation changes neither the weights nor the metrics."""

import json
import shutil

import pytest

from tests.cli.harness import Deployment
from tests.cli.image_task import write_clinic
from tests.deployment.test_guide import are_equal, audit_records, export_weights

TASK_NAME = "tests.cli.image_task:FrozenImageTask"
NAMES = ["North", "South"]


@pytest.mark.slow
def test_stored_rows_and_a_restart_give_the_result_of_a_direct_continuation(tmp_path):
    with Deployment(tmp_path, 1, NAMES) as deployment:
        run_operator, weights_path = deployment.run_operator, tmp_path / "model.safetensors"
        settings = f"task={TASK_NAME}", "sample_order_seed=5", "max_prefetch_bytes=10000000"
        arguments = deployment.cluster_file, *(f"--set=training.{setting}" for setting in settings)

        def continue_run():
            run_operator("run", "continue", "--epochs", 2)
            run_operator("run", "wait")
            result = json.loads(run_operator("run", "metrics", "--json").stdout)
            shutil.rmtree(tmp_path / "records", ignore_errors=True)
            assert audit_records(deployment, NAMES)["committed_steps"] == result["step"] == 21
            return export_weights(deployment), result["clients"]

        deployment.start_replica(0)
        for seed, name in enumerate(NAMES):
            write_clinic(deployment.get_data_directory(name), 41, 6, seed)
            deployment.start_client(name, "--task", TASK_NAME)
        deployment.wait_for_leader()
        run_operator("run", "start", *arguments, "--wait")
        expected_weights, expected_metrics = continue_run()

        run_operator("run", "start", *arguments, "--wait")
        run_operator("export", "--output", weights_path)
        run_operator("evaluate", *arguments, "--weights", weights_path)
        assert "leaves no step" in run_operator("run", "continue", exit_code=1).stderr
        deployment.terminate_nodes(0)
        deployment.start_replica(0)
        deployment.wait_for_leader()
        weights, metrics = continue_run()
        assert are_equal(weights, expected_weights) and metrics == expected_metrics
