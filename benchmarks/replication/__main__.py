"""Times the commit of large states on real consensus processes: `python -m benchmarks.replication`.

Each state is proposed when every replica has the previous one. The leader is killed as the last one commits,
and its successor commits one more. One JSON line has the times, beside those of the hardware alone.
"""

import argparse
import asyncio
import json
import os
import re
import statistics
import tempfile
import time
from pathlib import Path

import msgspec
import uvloop

from benchmarks.replication.limits import measure_limits
from benchmarks.replication.links import LinkSettings, start_uplink
from gpsl.consensus.interface import Propose, ReportHealth
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.processes import read_cpu_time
from gpsl.transport.shared_buffer import build_blob
from tests.consensus.processes import ProcessCluster, build_configs

PING_INTERVAL_S = 0.02


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, default=3)
    parser.add_argument("--state-mb", type=float, default=300)
    parser.add_argument("--blob-mib", type=int, default=16)
    parser.add_argument("--states", type=int, default=4)
    parser.add_argument("--uplink-mbit-s", type=float, default=0, help="of each replica; 0 is unlimited")
    parser.add_argument("--stream-mbit-s", type=float, default=0, help="of each connection; 0 is unlimited")
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--directory", help="the parent of the replicas' temporary directories")
    return parser.parse_args()


def route_through_proxies(configs, link_settings):
    addresses = configs[0].replicas.addresses
    for config in configs:
        _, proxy_addresses = start_uplink([other.listen_address for other in configs], link_settings)
        config.replicas = ReplicaSet.from_addresses(
            [
                msgspec.structs.replace(addresses[i], peer_port=port)
                for i, (_, port) in enumerate(proxy_addresses)
            ]
        )


def build_state(state_bytes, blob_bytes):
    body = memoryview(os.urandom(min(state_bytes, blob_bytes)))
    sizes = (min(blob_bytes, state_bytes - start) for start in range(0, state_bytes, blob_bytes))
    return [build_blob([os.urandom(16), body[16:size]]) for size in sizes]


async def measure_pauses(replica, pauses_s):
    """Record the time that the replica's event loop takes to answer."""
    while replica.process:
        start_time = time.monotonic()
        replica.acknowledged.clear()
        replica.connection.send(ReportHealth(True))
        await replica.acknowledged.wait()
        pauses_s.append(time.monotonic() - start_time)
        await asyncio.sleep(PING_INTERVAL_S)


def read_peak_megabytes(replica):
    status = Path(f"/proc/{replica.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1000


class Workload:
    def __init__(self, cluster, arguments):
        self._cluster = cluster
        self._sizes = int(arguments.state_mb * 1e6), arguments.blob_mib * 2**20
        self._digests = []

    async def prepare_state(self):
        return await asyncio.to_thread(build_state, *self._sizes)

    async def commit_state(self, leader, blobs):
        payload, released_digests = os.urandom(8), self._digests
        self._digests = [blob.digest for blob in blobs]
        leader.connection.send(Propose(leader.status.term, payload, blobs, released_digests))
        await self._cluster.wait_until(lambda: leader.entries[-1].payload == payload)

    async def wait_for_copies(self, leader):
        def has_state(replica):
            return len(replica.entries) == len(leader.entries) and not replica.status.problem

        await self._cluster.wait_until(lambda: all(map(has_state, self._cluster.replicas)))


async def measure_commits(configs, arguments):
    async with ProcessCluster(configs) as cluster:
        leader, workload = await cluster.wait_for_leader(), Workload(cluster, arguments)
        await workload.wait_for_copies(leader)
        await asyncio.sleep(1)
        term, pauses_s, commits_s, copies_s = leader.status.term, [], [], []
        tasks = [asyncio.create_task(measure_pauses(replica, pauses_s)) for replica in cluster.replicas]
        start_cpu_s = [read_cpu_time(replica.process.pid) for replica in cluster.replicas]
        for _ in range(arguments.states):
            blobs, start_time = await workload.prepare_state(), time.monotonic()
            await workload.commit_state(leader, blobs)
            commits_s.append(time.monotonic() - start_time)
            if arguments.state_mb >= 10:  # A follower learns of a commit only with the next heartbeat.
                await workload.wait_for_copies(leader)
                copies_s.append(time.monotonic() - start_time)
        cpu_s = {
            replica: (read_cpu_time(replica.process.pid) - start_s) / arguments.states
            for replica, start_s in zip(cluster.replicas, start_cpu_s, strict=True)
        }
        followers = [replica for replica in cluster.replicas if replica is not leader]
        result = {
            "commit_s": round(statistics.median(commits_s), 5),
            "commit_range_s": [round(min(commits_s), 4), round(max(commits_s), 4)],
            "all_copies_s": round(statistics.median(copies_s), 3) if copies_s else None,
            "leader_cpu_s": round(cpu_s[leader], 5),
            "follower_cpu_s": round(max(map(cpu_s.get, followers)), 5),
            "follower_peak_mb": max(map(read_peak_megabytes, followers)),
            "longest_pause_s": round(max(pauses_s), 3),
            "elections": leader.status.term - term,
        }
        last_blobs, blobs = await workload.prepare_state(), await workload.prepare_state()
        await workload.commit_state(leader, last_blobs)
        start_time = time.monotonic()
        leader.kill()
        leader = await cluster.wait_for_leader(term)
        result["failover_leads_s"] = round(time.monotonic() - start_time, 3)
        await workload.commit_state(leader, blobs)
        result["failover_commit_s"] = round(time.monotonic() - start_time, 3)
        for task in tasks:
            task.cancel()
        return result


def main():
    arguments = parse_arguments()
    link_settings = LinkSettings(arguments.uplink_mbit_s, arguments.stream_mbit_s, arguments.round_trip_ms)
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        configs = build_configs(Path(directory), arguments.replicas)
        limits = measure_limits(configs, int(arguments.state_mb * 1e6), link_settings)
        if link_settings.is_shaped:
            route_through_proxies(configs, link_settings)
        result = uvloop.run(measure_commits(configs, arguments))
    result["commit_gbit_s"] = round(arguments.state_mb * 8e-3 / result["commit_s"], 2)
    print(json.dumps({"limits": limits, **result}))


if __name__ == "__main__":
    main()
