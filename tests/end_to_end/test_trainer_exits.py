"""A Task that ends the trainer's process pauses its run, and ends no replica."""

import pytest

from tests.end_to_end import cluster as cluster_module
from tests.end_to_end import exiting_task
from tests.end_to_end.cluster import Cluster, assert_same_result


@pytest.mark.slow
@pytest.mark.parametrize("method_name", ["build_server_model", "compute_loss"])
def test_run_pauses_and_continues_after_the_repair(method_name, tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_module, "TASK_NAME", exiting_task.TASK_NAME)
    (path := tmp_path / "method").write_text("")
    task = {"method_path": str(path)}
    (directory := tmp_path / "cluster").mkdir()
    with Cluster(directory, replica_count=1) as cluster:
        expected = cluster.train(task)
        path.write_text(method_name)
        cluster.start_run(task)
        assert "exited with code 7" in cluster.wait_until(lambda status: status.run.error).run.error
        path.write_text("")
        cluster.resume_run()
        assert_same_result(cluster.finish_run(), expected)
