"""A replica with other arithmetic, and `gpsl replicas accept-build`."""

import os
from unittest import mock

import pytest
import torch

from tests.cli.harness import Deployment, wait_until
from tests.cli.image_task import write_clinic


@pytest.mark.slow
@pytest.mark.skipif(torch.backends.cpu.get_cpu_capability() == "DEFAULT", reason="needs vector instructions")
def test_a_run_continues_with_other_arithmetic_only_after_the_operator_accepts_it(tmp_path):
    with Deployment(tmp_path, 1, ["North"]) as deployment:
        write_clinic(deployment.get_data_directory("North"), 40, 4, 0)
        deployment.start_replica(0)
        deployment.start_client("North", "--records-dir", tmp_path / "records" / "North")
        options = "--set=training.window_steps=1", "--pause-at", 2
        deployment.run_operator("run", "start", deployment.cluster_file, *options)
        deployment.run_operator("run", "wait", "--step", 2)
        deployment.terminate_nodes(0)
        with mock.patch.dict(os.environ, ATEN_CPU_CAPABILITY="default"):
            deployment.start_replica(0)
        deployment.run_operator("run", "resume")
        wait_until(lambda: "accept-build --replica 0" in deployment.get_status()["replicas"][0]["problem"])
        status = deployment.get_status()
        assert (status["run"]["committed_steps"], status["leader"]) == (2, None)

        refusal = deployment.run_operator("replicas", "accept-build", "--replica", 1, exit_code=1)
        assert "does not list it" in refusal.stderr
        deployment.run_operator("replicas", "accept-build", "--replica", 0)
        deployment.run_operator("run", "wait")
        options = "--bundle", deployment.bundles / "operator", "--records", tmp_path / "records"
        assert "after step 2: gpsl" in deployment.run_operator("audit", *options).stdout
