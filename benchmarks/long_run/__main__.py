"""Measures restarts, joins and a failover late in a long exact run, and prints one JSON line.

    python -m benchmarks.long_run [--steps 3515640] [--new-clients 100]

Three replicas train 20 steps. Their ledger is then extended to `--steps`, at 2 kB of disk a step.
The clients are simulated, on links of 10 Mbit/s and 40 ms, so their times exclude the import of PyTorch.
"""

import argparse
import asyncio
import contextlib
import inspect
import json
import os
import shutil
import tempfile
import time
from pathlib import Path

import msgspec
import psutil

from benchmarks.long_run.ledger import LedgerExtender, copy_replica, is_log_checkpointed
from gpsl.client.connection.chain import HEAD_NAME, HISTORY_NAME
from gpsl.deployment.bundle import load_bundle
from gpsl.ledger.chain import ChainFile
from gpsl.ledger.replica_files import ReplicaFiles
from gpsl.processes import run_event_loop
from gpsl.protocol import operator_messages as api
from gpsl.simulation.cluster import LaunchOptions, LocalCluster
from gpsl.simulation.directory import SimulationDirectory
from gpsl.simulation.population import build_population
from gpsl.simulation.workload import Workload
from gpsl.simulation.workload_files import build_run_settings

BATCH_SIZE = 4
TRAINED_STEPS = 20
REPLICAS = range(3)
MEMBERS = LARGE_CLIENT, ABSENT_CLIENT = range(2)
TIMEOUT_S = 900
RECOVERY_MESSAGE = "recovered at term"
MEMORY_OBSERVATION_S = 10


async def wait_until(predicate):
    """Return the seconds until `predicate`, which may be asynchronous, is true."""
    started_at = time.monotonic()
    async with asyncio.timeout(TIMEOUT_S):
        while not (await result if inspect.isawaitable(result := predicate()) else result):
            await asyncio.sleep(0.02)
    return round(time.monotonic() - started_at, 2)


class LongRun:
    """A cluster with the two `MEMBERS`, and further clients that are not registered yet."""

    def __init__(self, output_directory, step_count, new_client_count):
        sample_counts = [BATCH_SIZE * step_count + 100_000, step_count // 2, *[300] * new_client_count]
        document = {
            "training": {"batch_size": BATCH_SIZE},
            "cluster": {"replicas": len(REPLICAS)},
            "population": {"sample_counts": sample_counts},
            "network": {"bandwidth_mbit_s": 10, "round_trip_ms": 40},
        }
        self._workload = workload = msgspec.convert(document, Workload)
        self._step_count, self._new_clients = step_count, range(len(MEMBERS), len(sample_counts))
        self.run_id, self.directory = os.urandom(16), SimulationDirectory(output_directory)
        options = LaunchOptions(host_count=2, gateway_count=1)
        self.cluster = LocalCluster(
            workload, build_population(workload.population, 1), self.directory, options
        )

    async def prepare_ledger(self):
        """Leave the replicas and the clients stopped. The clients have seen `TRAINED_STEPS` steps."""
        cluster, (source, *copies) = self.cluster, map(self.directory.get_replica_state, REPLICAS)
        await cluster.start(set(self._new_clients), is_resumed=False)
        await cluster.act_on_clients("start", MEMBERS)
        settings = build_run_settings(self._workload)
        await cluster.operator.call_leader(api.StartRun(self.run_id, settings, None, TRAINED_STEPS), api.Done)
        await self._wait_for_step(TRAINED_STEPS)
        await cluster.act_on_clients("kill", MEMBERS)
        await wait_until(lambda: self._has_status(0, lambda status: status.run.phase == "paused"))
        await wait_until(lambda: is_log_checkpointed(source))
        for replica in REPLICAS:
            cluster.kill_replica(replica)
        LedgerExtender(source).extend_run(self._step_count)
        for target in copies:
            copy_replica(source, target)

    async def restart_replicas(self):
        """Return the seconds until there is a leader. Then resume the run."""
        for replica in REPLICAS:
            self.cluster.start_replica(replica)
        elapsed_s = await self._wait_for_step(self._step_count)
        await self.cluster.operator.call_leader(api.ResumeRun(), api.Done)
        await self.start_client(LARGE_CLIENT)
        return elapsed_s

    async def start_client(self, client):
        """Return the seconds until `client` has served a request."""
        directory = self.get_run_directory(client)
        earlier_paths, started_at = set(directory.glob("samples-*")), time.monotonic()
        await self.cluster.act_on_clients("start", [client])
        await wait_until(lambda: set(directory.glob("samples-*")) > earlier_paths)
        return round(time.monotonic() - started_at, 2)

    async def replace_client(self, client):
        """Like `start_client`, with an empty disk."""
        await self.cluster.act_on_clients("kill", [client])
        shutil.rmtree(self.directory.get_client_state(client))
        shutil.rmtree(self.get_run_directory(client))
        return await self.start_client(client)

    async def add_clients(self):
        """Return the seconds until all new clients have verified the newest commits."""
        bundles = (
            load_bundle(self.directory.bundles / "clients" / str(c), "client") for c in self._new_clients
        )
        certificates = [(bundle.identity.name, bundle.identity.serial) for bundle in bundles]
        await self.cluster.operator.call_leader(api.RegisterClients(certificates), api.Done)
        started = self.cluster.act_on_clients("start", self._new_clients)
        elapsed_s = await wait_until(lambda: all(map(self._has_newest_links, self._new_clients)))
        await started
        return elapsed_s

    async def fail_over_during_replay(self):
        """Time two commits after the leader's death, while its first successor replays the log."""
        leader = (await self.cluster.operator.get_leader_status()).replica_id
        successor = (leader + 1) % len(REPLICAS)
        self.cluster.kill_replica(successor)
        shutil.rmtree(self.directory.get_replica_state(successor))
        log_path = self.directory.logs / f"replica-{successor}.log"
        recovery_count = log_path.read_text().count(RECOVERY_MESSAGE)
        self.cluster.start_replica(successor)
        recovery_s = await wait_until(lambda: log_path.read_text().count(RECOVERY_MESSAGE) > recovery_count)
        started_at = time.monotonic()
        self.cluster.kill_replica(leader)
        link_count = self._count_applied_links(leader)
        await wait_until(lambda: max(map(self._count_applied_links, REPLICAS)) > link_count + 1)
        return {
            "wiped_recovery_seconds": recovery_s,
            "failover_seconds": round(time.monotonic() - started_at, 2),
            "steps_left_to_replay": link_count - self._count_applied_links(successor),
        }

    def get_run_directory(self, client):
        return self.directory.records / str(client) / self.run_id.hex()

    def _count_applied_links(self, replica):
        files = ReplicaFiles(self.directory.get_replica_state(replica))
        return ChainFile(path).get_link_count() if (path := files.get_chain_path(self.run_id)).exists() else 0

    def _has_newest_links(self, client):
        for name in (HEAD_NAME, HISTORY_NAME):
            with contextlib.suppress(FileNotFoundError):
                return ChainFile(self.get_run_directory(client) / name).get_link_count() > self._step_count
        return False

    async def _has_status(self, replica, predicate):
        status = (await self.cluster.operator.get_statuses())[replica]
        return not isinstance(status, str) and status.run and predicate(status)

    async def _wait_for_step(self, step):
        async def is_committed():
            status = await self.cluster.operator.get_leader_status()
            return status and status.run and status.run.committed_steps >= step

        return await wait_until(is_committed)


def measure_replica_mib():
    """Return the resident memory of all replicas' processes."""
    processes = [
        child for child in psutil.Process().children(recursive=True) if "host" not in str(child.cmdline())
    ]
    return sum(process.memory_info().rss for process in processes) >> 20


async def measure_new_clients(run):
    initial_mib = peak_mib = measure_replica_mib()
    outcome = asyncio.gather(run.add_clients(), asyncio.sleep(MEMORY_OBSERVATION_S))
    while not outcome.done():
        await asyncio.wait([outcome], timeout=0.1)
        peak_mib = max(peak_mib, measure_replica_mib())
    return {"new_clients_seconds": outcome.result()[0], "new_clients_replica_mib": peak_mib - initial_mib}


async def measure_run(output_directory, step_count, new_client_count):
    run = LongRun(output_directory, step_count, new_client_count)
    with contextlib.closing(run.cluster):
        await run.prepare_ledger()
        figures = {"steps": step_count, "restart_seconds": await run.restart_replicas()}
        figures["absent_client_seconds"] = await run.start_client(ABSENT_CLIENT)
        figures["replaced_client_seconds"] = await run.replace_client(ABSENT_CLIENT)
        figures |= await measure_new_clients(run)
        figures |= await run.fail_over_during_replay()
    paths = run.get_run_directory(LARGE_CLIENT).glob(f"{HISTORY_NAME}*")
    return figures | {"client_chain_bytes": sum(path.stat().st_size for path in paths)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=30 * 117_188)
    parser.add_argument("--new-clients", type=int, default=100)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        print(
            json.dumps(run_event_loop(measure_run(Path(directory), arguments.steps, arguments.new_clients)))
        )
