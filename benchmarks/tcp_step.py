"""Times exact steps of a deployed cluster through kernel TCP, and prints one JSON line.

    sudo .venv/bin/python benchmarks/tcp_step.py [--clients 16] [--slow-start-after-idle 0]

Each client gets a private network namespace, and the three replicas share another. This process relays their
packets with round trips of 10 to 80 ms. The routes default to CUBIC, and no process has CAP_NET_ADMIN.
A batch is so small that a client is idle in most steps, as in a large population.
"""

import argparse
import contextlib
import ctypes
import fcntl
import heapq
import json
import os
import select
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np

from gpsl.cli.common import load_operator
from gpsl.ledger.commands import CommitWindow, DrawBlock, decode_record
from gpsl.processes import run_event_loop
from gpsl.sampling.draws import SLOT_DTYPE

CLONE_NEWNET, TUNSETIFF, TUN_FLAGS = 0x40000000, 0x400454CA, 0x1001
SERVER_HOST = 254
BYTES_PER_S = 100 * 125_000
BATCH_SIZE = 4
CLUSTER = """
[training]
batch_size = {batch_size}
max_steps = {step_count}
[task.synthetic]
seed = 1
population = {{sample_counts = {sample_counts}}}
"""


def enter_namespace(host, slow_start_after_idle):
    """Move this thread to a new network namespace, and return the descriptor of its interface."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("creating a network namespace needs root")
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"link0", TUN_FLAGS))
    commands = f"""
        address add 10.200.0.{host}/32 dev link0
        link set link0 up txqueuelen 10000
        link set lo up
        route add 10.200.0.0/24 dev link0 congctl cubic
    """
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").write_text(str(slow_start_after_idle))
    return descriptor


def relay_packets(descriptors, round_trips_s):
    """`descriptors` maps the last byte of each address to its interface. Client i has the byte i + 1."""
    queue, free_times = [], {}
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for descriptor in select.select(list(descriptors.values()), [], [], timeout_s)[0]:
            packet = os.read(descriptor, 2**16)
            if packet[0] >> 4 == 4:
                route = packet[15], packet[19]
                free_times[route] = (
                    max(free_times.get(route, 0), time.monotonic()) + len(packet) / BYTES_PER_S
                )
                heapq.heappush(queue, (free_times[route] + round_trips_s[min(route) - 1] / 2, packet))
        while queue and queue[0][0] <= time.monotonic():
            packet = heapq.heappop(queue)[1]
            os.write(descriptors[packet[19]], packet)


def run_cluster(options, round_trips_s, stack):
    """Train in the working directory, and return the ledger's entries."""
    gpsl = ["setpriv", "--bounding-set", "-net_admin", sys.executable, "-m", "gpsl"]

    def run_command(arguments):
        subprocess.run([*gpsl, *arguments.split()], check=True, stdout=sys.stderr)

    def start_process(command, bundle):
        arguments = [command, "--bundle", f"bundles/{bundle}", "--state-dir", f"state/{bundle}"]
        arguments += ["--data-dir", "."] if command == "client" else []
        process = stack.enter_context(subprocess.Popen([*gpsl, *arguments], stdout=sys.stderr))
        stack.callback(process.terminate)

    settings = CLUSTER.format(
        batch_size=BATCH_SIZE, step_count=options.steps, sample_counts=[1000] * options.clients
    )
    for port in (7400, 7410, 7420):
        settings += f'[[replicas]]\nhost = "10.200.0.{SERVER_HOST}"\n'
        settings += f"client_port = {port}\npeer_port = {port + 1}\n"
    Path("cluster.toml").write_text(settings)
    Path("clients.csv").write_text("\n".join(["name", *map(str, range(options.clients))]))
    run_command("init cluster.toml --clients clients.csv")
    descriptors = {}
    for client in range(options.clients):
        descriptors[client + 1] = enter_namespace(client + 1, options.slow_start_after_idle)
        start_process("client", f"clients/{client}")
    descriptors[SERVER_HOST] = enter_namespace(SERVER_HOST, options.slow_start_after_idle)
    threading.Thread(target=relay_packets, args=(descriptors, round_trips_s), daemon=True).start()
    for replica in range(3):
        start_process("coordinator", f"replicas/{replica}")
    run_command("run start cluster.toml --bundle bundles/operator")
    run_command("run wait --bundle bundles/operator")
    return run_event_loop(load_operator(Path("bundles/operator")).read_ledger())


def summarize_steps(entries, round_trips_s):
    """Use the steps of the run's second half that have the farthest client."""
    commands = [decode_record(entry.payload).command for entry in entries if entry.payload]
    step_s = np.diff([command.requested_at for command in commands if isinstance(command, CommitWindow)])
    slots = np.frombuffer(b"".join(c.slots for c in commands if isinstance(c, DrawBlock)), SLOT_DTYPE)
    clients = slots[: len(step_s) * BATCH_SIZE].reshape(-1, BATCH_SIZE)
    is_counted = (clients.max(axis=1) == len(round_trips_s) - 1) & (np.arange(len(step_s)) > len(step_s) / 2)
    mean_s = statistics.fmean(step_s[is_counted])
    return {
        "counted_steps": int(is_counted.sum()),
        "mean_step_ms": round(1000 * mean_s, 1),
        "median_step_ms": round(1000 * statistics.median(step_s[is_counted]), 1),
        "ratio_to_two_round_trips": round(mean_s / (2 * round_trips_s[-1]), 3),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--steps", type=int, default=160)
    parser.add_argument("--slow-start-after-idle", type=int, choices=(0, 1), default=1)
    options = parser.parse_args()
    round_trips_s = np.linspace(0.01, 0.08, options.clients).tolist()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        with contextlib.ExitStack() as stack:
            entries = run_cluster(options, round_trips_s, stack)
        print(json.dumps(summarize_steps(entries, round_trips_s)))


if __name__ == "__main__":
    main()
