"""A state of several parts on real processes."""

import pytest
import torch

from gpsl.protocol import operator_messages as api
from gpsl.storage.blobs import get_blob_path, read_blob
from tests.end_to_end.cluster import Cluster, assert_same_result
from tests.end_to_end.test_replica_faults import corrupt_file, get_roles, wait_for_catch_up
from tests.training.tasks import ConfigurableTask

TASK = {"optimizer": "adamw"}
OPTIONS = {"checkpoint_interval_steps": 5, "keep_checkpoints": 2}


class Padding(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.frozen = torch.nn.Parameter(torch.randn(5_000_000), requires_grad=False)
        self.trained = torch.nn.Parameter(torch.randn(100_000))

    def forward(self, outputs):
        return outputs * (1 + self.trained.mean() + self.frozen[::1000].mean())


class LargeTask(ConfigurableTask):
    def build_server_model(self):
        return torch.nn.Sequential(super().build_server_model(), Padding())


@pytest.mark.slow
def test_run_survives_a_corrupt_frozen_part_and_a_leader_kill(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.end_to_end.cluster.TASK_NAME", f"{__name__}:LargeTask")
    with Cluster(tmp_path, replica_count=3) as cluster:
        expected = cluster.train(TASK, **OPTIONS)
        cluster.start_run(TASK, pause_step=22, **OPTIONS)
        wait_for_catch_up(cluster, 22)
        leader, *_ = get_roles(cluster)
        first, *_, last = cluster.call_leader(api.ListRuns(), api.RunList).runs[-1].checkpoints
        digests = set(first.state_parts) & set(last.state_parts)
        directory = cluster.directory.get_replica_state(leader) / "consensus"
        assert sum(len(read_blob(directory, digest)) for digest in digests) == 20_000_000
        frozen_bytes = read_blob(directory, digest := min(digests))
        corrupt_file(directory / get_blob_path(digest))
        assert cluster.run(cluster.operator.read_state(first)).parts[digest] == frozen_bytes
        cluster.poll_until(lambda: (directory / get_blob_path(digest)).read_bytes() == frozen_bytes)
        cluster.processes.kill_replica(leader)
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)
