"""`gpsl run show` prints what distinguishes the runs of a sweep."""

import json
import tomllib

import pytest

from tests.cli.harness import Deployment
from tests.cli.image_task import write_clinic


@pytest.mark.slow
def test_past_current_and_queued_runs_show_their_settings_and_lineage(tmp_path):
    def show_run(*arguments):
        return json.loads(deployment.run_operator("run", "show", *arguments, "--json").stdout)

    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 32, 8, 0)
        deployment.start_replica(0)
        deployment.start_client("North")
        start = "run", "start", deployment.cluster_file, "--no-check", "--timeout", 120, "--name"
        deployment.run_operator(*start, "first", "--set=task.learning_rate=0.5", "--wait")
        deployment.run_operator("run", "continue", "--epochs", 2, "--lr-factor", 0.25)
        deployment.run_operator("run", "wait")
        deployment.run_operator("export", "--output", path := tmp_path / "model.safetensors")
        deployment.run_operator(*start, "second", "--initial-weights", path, "--pause-at", 1, "--wait")
        deployment.run_operator(*start, "third", "--queue")

        first, second, third = show_run("first"), show_run(), show_run("third")
        assert [run["phase"] for run in (first, second, third)] == ["finished", "paused", "queued"]
        assert [run["task"]["learning_rate"] for run in (first, second, third)] == [0.5, 0.02, 0.02]
        assert (first["training"]["epochs"], first["learning_rate_factor"]) == (2, 0.25)
        assert first["results"]["validation"]["step"] == first["committed_steps"] == 8
        assert first["code"]["task_digest"] and first["code"] == second["code"]
        assert second["lineage"]["weights_run_id"] == first["run_id"]
        assert second["lineage"]["initial_weights_sha256"] and not first["lineage"]["initial_weights_sha256"]
        text = deployment.run_operator("run", "show", "second").stdout
        assert tomllib.loads(text)["task"] == second["task"]
