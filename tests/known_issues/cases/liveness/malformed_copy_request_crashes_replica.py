"""One malformed `InventoryUpdate` or `ReadBlocks` frame of the row store's copy protocol ends the whole receiving replica.

Promise: X6 ("Frames are checked against a schema and a size limit").

An idle cluster of 3 replicas has no run. A connection with the certificate of replica 2 sends one frame to the client port of
replica 0: an `InventoryUpdate` whose payload is not a `StoreInventory`. Another sends a `ReadBlocks` with a key of 31 bytes
to replica 1. With `--control`, both frames are well-formed.

Expected: the receiver closes the connection or ignores the frame, as it does for a malformed frame of a client.
Observed: both replicas exit with code 1 and a traceback, so the cluster has no leader. An added replica that does not vote yet is
trusted for these frames too.

Cause: `RowCopier.handle_inventory` (src/gpsl/replica/coordinator/prefetch/copier.py:124) decodes the nested payload in the main
process without catching `DecodeError`. `PeerLinks.handle_request` (src/gpsl/replica/gateway/store/peer_links.py:106) passes
`ReadBlocks.source` on without checking its key, `block_bytes` or range.
"""

import contextlib
import json
import os
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, task_source, client_names="ab", replica_count=1):
        super().__init__()
        self.processes, self.client_names, self.task_source = {}, list(client_names), task_source
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes, signal_number=signal.SIGKILL))
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*", "GPSL_BUNDLE": "bundles/operator"}
        self.client_ports, self.listen_host = [], "127.0.0.1"
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [".", *self.replica_names, *client_names]:
            self.install_task(name)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.client_ports.append(client_port)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def install_task(self, host):
        (self.directory / host).mkdir(exist_ok=True)
        (self.directory / host / "case_task.py").write_text(self.task_source)

    def run_command(self, *arguments, timeout_s=120):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def start_process(self, name, *arguments, host="."):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory / host, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_replica(self, name, *options):
        bundle = f"../bundles/replicas/{name.removeprefix('replica')}"
        options = ["--state-dir", "state", "--listen-host", self.listen_host, "--gateways", 1, *options]
        self.start_process(name, "coordinator", "--bundle", bundle, *options, host=name)

    def start_client(self, name, *options, host=None):
        host = host or name
        options = ["--state-dir", "state", "--data-dir", self.directory / name, *options]
        self.start_process(host, "client", "--bundle", f"../bundles/clients/{name}", *options, host=host)

    def start_processes(self, *names):
        for name in names:
            (self.start_client if name in self.client_names else self.start_replica)(name)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)
        for process in processes:
            process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise TimeoutError(f"no {description} within {timeout_s} s")


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def build_dataset(seed, row_count):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 16)

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 320)
"""


def send_frame(bundle_directory, port, message):
    context = ssl.create_default_context(cafile=bundle_directory / "ca.pem")
    context.check_hostname = False
    context.load_cert_chain(bundle_directory / "certificate.pem", bundle_directory / "key.pem")
    payload = msgspec.msgpack.encode(message)
    with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10)) as connection:
        connection.sendall(len(payload).to_bytes(4, "little") + payload)
        with contextlib.suppress(OSError):
            connection.settimeout(3)
            connection.recv(1)


def run_case(is_control):
    with Deployment("batch_size = 16", TASK_SOURCE, "a", replica_count=3) as deployment:
        deployment.start_processes(*deployment.replica_names)
        require_condition(lambda: deployment.get_status().get("leader_id") is not None, 120, "leader")
        inventory = [bytes(16), 0, 0, False, [], None, b""]
        messages = [
            ["InventoryUpdate", msgspec.msgpack.encode(inventory if is_control else inventory[:3])],
            ["ReadBlocks", 1, [[0, bytes(32 if is_control else 31), 4096], 0, 1, False, True]],
        ]
        for port, message in zip(deployment.client_ports, messages):
            send_frame(deployment.directory / "bundles" / "replicas" / "2", port, message)
        receivers = {name: deployment.processes[name] for name in deployment.replica_names[:2]}
        wait_until(lambda: all(process.poll() is not None for process in receivers.values()), 15)
        for name, process in receivers.items():
            print(f"{name}: exit code {process.poll()}; last log line: ...{deployment.read_log(name).strip()[-130:]}")
        return int(any(process.poll() is not None for process in receivers.values()))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
