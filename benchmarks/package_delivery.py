"""Times the delivery of a Task package by 3 real replicas: `python -m benchmarks.package_delivery`.

Each client has real TLS connections to all replicas, behind its own bandwidth limit. It hashes the archive
instead of storing it. The links' bound is the time of the slowest one. Loopback connections are not paced.
"""

import argparse
import asyncio
import functools
import hashlib
import multiprocessing
import os
import shutil
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from gpsl.client.connection.runner import Dialer
from gpsl.deployment.bundle import load_bundle
from gpsl.processes import raise_descriptor_limit
from gpsl.protocol import client_messages as wire
from gpsl.protocol.package_messages import PackagePart, PackageRequest
from gpsl.transport.bandwidth import BandwidthLimiter
from gpsl.transport.dialing import Connector
from gpsl.transport.tls import build_client_context
from tests.cli import image_task
from tests.cli.harness import Deployment

HOST_COUNT = 12
TIMEOUT_S = 600


async def download_package(bundle_directory, mbit_per_s):
    """Return the times of the announcement and of the last part."""
    bundle, dialer = (
        load_bundle(bundle_directory, "client"),
        Dialer(Connector(limiter=BandwidthLimiter(mbit_per_s))),
    )
    connections, messages, context = {}, asyncio.Queue(), build_client_context(bundle.credentials)
    for replica, address in bundle.replicas.get_client_addresses().items():
        on_message = functools.partial(lambda *event: messages.put_nowait(event), replica)
        connections[replica] = dialer.create_connection(replica, on_message, on_message)
        await dialer.open_connection(replica, address, context, connections[replica])
        connections[replica].send(wire.HELLO)
    content_hash = hashlib.sha256()
    while True:
        replica, message = await messages.get()
        if isinstance(message, wire.Announcement):
            package, announced_at = message.settings.package, time.monotonic()
            connections[replica].send(PackageRequest(package.digest, 0))
        elif isinstance(message, PackagePart):
            content_hash.update(message.content)
            if content_hash.digest() == package.digest:
                return announced_at, time.monotonic()
        elif isinstance(message, wire.Heartbeat):
            for connection in connections.values():
                connection.send(message)
        elif isinstance(message, Exception | None):
            raise ConnectionError(f"replica {replica} closed the connection: {message}")


def run_host(clients):
    async def download_all():
        return await asyncio.gather(*(download_package(*client) for client in clients))

    return uvloop.run(download_all())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--clients", type=int, default=900)
    parser.add_argument("--megabytes", type=int, default=100)
    parser.add_argument("--mbit-per-s", type=float, nargs=2, default=[10, 100], metavar=("MIN", "MAX"))
    options = parser.parse_args()
    raise_descriptor_limit()
    names = list(map(str, range(options.clients)))
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory), 3, names) as deployment:
        (task_directory := Path(directory, "task")).mkdir()
        shutil.copy(image_task.__file__, task_directory)
        (task_directory / "weights.bin").write_bytes(os.urandom(options.megabytes * 10**6))
        for replica in range(3):
            deployment.start_replica(replica)
        deployment.wait_for_leader()
        rates = np.geomspace(*options.mbit_per_s, options.clients).tolist()
        clients = [
            (deployment.bundles / "clients" / name, rate) for name, rate in zip(names, rates, strict=True)
        ]
        first_term = max(replica["term"] or 0 for replica in deployment.get_status()["replicas"])
        with multiprocessing.get_context("spawn").Pool(HOST_COUNT) as pool:
            results = pool.map_async(run_host, [clients[host::HOST_COUNT] for host in range(HOST_COUNT)], 1)
            started_at = time.monotonic()
            task_options = "--task-dir", task_directory, "--set=training.task=image_task:ImageTask"
            deployment.run_operator("run", "start", deployment.cluster_file, "--no-check", *task_options)
            times = np.array([pair for host in results.get(TIMEOUT_S) for pair in host]) - started_at
            last_term = max(replica["term"] for replica in deployment.get_status()["replicas"])
    bound_s = 8 * options.megabytes / min(rates)
    print(
        f"first announcement after {times.min():.1f} s, last part after {times.max():.1f} s: "
        f"{times.max() / bound_s:.2f} times the links' bound of {bound_s:.0f} s, "
        f"{last_term - first_term} elections"
    )


if __name__ == "__main__":
    main()
