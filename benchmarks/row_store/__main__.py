"""Measures the row store's throughput, the leader's memory, and the loss of the leader with its disk.

    python -m benchmarks.row_store workloads/xray_prefetch.toml
    python -m benchmarks.row_store workloads/xray_failover.toml --lose-leader

It prints one JSON line. Compare its `weights_digest` with that of a run with other store settings.

With `--lose-leader`, one client delays the first step until the others have uploaded the epoch. After a
quarter of the run, once the backup has every row, all clients stop for good. The leader is then killed, and
its directory is deleted.

For replicas on other machines, `--provision HOST,HOST,HOST` writes their bundles into `--output-dir`. Start
`gpsl coordinator` there, and repeat the command with `--remote`, which runs the clients on this machine.
`--lose-leader` then pauses the run and names the leader: resume the run, and switch that machine off.
"""

import argparse
import asyncio
import json
import logging
import tempfile
from pathlib import Path

from benchmarks.row_store.clusters import RemoteCluster, provision_remote_cluster
from benchmarks.row_store.measurement import measure_run
from gpsl.processes import run_event_loop
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.population import build_population
from gpsl.simulation.workload_files import load_workload


async def run_benchmark(workload, directory, options):
    population = build_population(workload.population, workload.training.seed)
    launch_options = LaunchOptions(host_count=options.hosts, gateway_count=options.gateways)
    cluster_type = RemoteCluster if options.remote else LocalCluster
    cluster = cluster_type(workload, population, directory, launch_options)
    try:
        await cluster.start(set(), is_resumed=False)
        measuring = asyncio.create_task(measure_run(cluster, workload, options.lose_leader))
        await asyncio.wait([measuring, cluster.failure], return_when=asyncio.FIRST_COMPLETED)
        if cluster.failure.done():
            raise cluster.failure.result()
        return measuring.result()
    finally:
        cluster.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--set", action="append", default=[], metavar="SECTION.KEY=VALUE")
    parser.add_argument("--lose-leader", action="store_true")
    parser.add_argument("--hosts", type=int, help="client processes; default: as in gpsl simulate")
    parser.add_argument("--gateways", type=int, help="of each local replica")
    parser.add_argument("--output-dir", type=Path, help="keep the run here; default: a temporary directory")
    parser.add_argument("--provision", metavar="HOSTS")
    parser.add_argument("--remote", action="store_true")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    workload = load_workload(options.workload, options.set, None)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = SimulationDirectory(Path(options.output_dir or temporary_directory).resolve())
        directory.root.mkdir(parents=True, exist_ok=True)
        if options.provision:
            provision_remote_cluster(workload, directory, options.provision.split(","))
            return
        result = run_event_loop(run_benchmark(workload, directory, options))
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 2))))
    raise SystemExit(not result["audit_passed"])


if __name__ == "__main__":
    main()
