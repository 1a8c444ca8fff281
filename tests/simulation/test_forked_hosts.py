"""Hosts beyond `HOST_GROUP_COUNT` are forks, which the launcher must supervise like the others."""

import asyncio
import os
import signal

import psutil

from gpsl.processes import run_event_loop
from gpsl.settings import TrainingSettings
from gpsl.simulation import cluster as cluster_module
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import PopulationSettings, Workload


def test_exit_of_a_forked_host_is_reported_and_no_host_outlives_the_cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(cluster_module, "HOST_GROUP_COUNT", 1)
    monkeypatch.setattr(LocalCluster, "start_replica", lambda *_: None)
    workload = Workload(training=TrainingSettings(4), population=PopulationSettings(sample_counts=[10] * 3))
    population = build_population(workload.population, 0)

    async def kill_last_host():
        cluster = LocalCluster(
            workload, population, SimulationDirectory(tmp_path), LaunchOptions(host_count=3)
        )
        try:
            await cluster.start(set(), is_resumed=False)
            first = psutil.Process(cluster._hosts[0].child.process.pid)
            forks = first.children()
            assert len(forks) == 2
            (last,) = (
                fork for fork in forks if any(f.path.endswith("host-2.log") for f in fork.open_files())
            )
            os.kill(last.pid, signal.SIGKILL)
            return await asyncio.wait_for(cluster.failure, 60), [first, *forks]
        finally:
            cluster.close()

    error, processes = run_event_loop(kill_last_host())
    assert str(error).startswith("host-2 exited unexpectedly")
    assert not any(process.is_running() for process in processes)
