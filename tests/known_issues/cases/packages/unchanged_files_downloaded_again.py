"""After an edit of one line, every clinic downloads all files of the package again, also the pretrained weights.

Promise: F10 (a download skips unchanged files; task-delivery.md: "Unchanged files are not downloaded again").

A package has the Task's module and 20 MB of weights. The second run's module has another learning rate. A proxy counts
the client's bytes. Expected: far below 20 MB for the second run. Observed: 20 MB again. The limit is 1 GiB a clinic.

Cause: `PackageStore.request_package` (src/gpsl/client/package_store.py:60-73) knows only the digest of the whole archive.
For another digest it deletes all files, and requests the archive from offset 0.
"""

import contextlib
import json
import os
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
from pathlib import Path


class Deployment(contextlib.ExitStack):
    def __init__(self, settings, client_names, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        for name in [*self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_module(self, file_name, source):
        for host in [".", *self.replica_names, *self.client_names]:
            (self.directory / host / file_name).write_text(source)

    def run_command(self, *arguments, timeout_s=150):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_json(self, *arguments):
        return json.loads(self.check_command(*arguments, "--json"))

    def start_process(self, name, *options):
        if name in self.replica_names:
            bundle = f"../bundles/replicas/{self.replica_names.index(name)}"
            arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [*command, *options], cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
            )

    def start_all(self):
        for name in [*self.replica_names, *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(64, 8, generator=torch.Generator().manual_seed(1))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""
WEIGHT_BYTES = 20_000_000


class ProxyHandler(socketserver.BaseRequestHandler):
    """Serves CONNECT requests to loopback ports, and appends the size of each downloaded chunk to `server.sizes`."""

    def handle(self):
        with contextlib.suppress(OSError):
            port = int(self.request.recv(4096).split()[1].rpartition(b":")[2])
            with socket.create_connection(("127.0.0.1", port)) as remote:
                self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=copy_bytes, args=(self.request, remote, []), daemon=True).start()
                copy_bytes(remote, self.request, self.server.sizes)


def copy_bytes(source, target, sizes):
    with contextlib.suppress(OSError):
        while chunk := source.recv(2**16):
            sizes.append(len(chunk))
            target.sendall(chunk)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_case(is_control):
    with Deployment("batch_size = 32", "a") as deployment:
        proxy = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ProxyHandler)
        proxy.sizes, proxy.daemon_threads = [], True
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        (task_directory := deployment.directory / "my-task").mkdir()
        (task_directory / "pretrained.bin").write_bytes(os.urandom(WEIGHT_BYTES))
        (deployment.directory / "a" / "policy.toml").write_text('task_source = "signed"')
        deployment.start_process("replica0")
        environment, url = deployment.environment, f"http://127.0.0.1:{proxy.server_address[1]}"
        deployment.environment = environment | {"HTTPS_PROXY": url, "https_proxy": url, "NO_PROXY": "", "no_proxy": ""}
        deployment.start_process("a", "--policy", "policy.toml")
        deployment.environment, byte_counts = environment, []
        for rate in ("0.01", "0.01" if is_control else "0.02"):
            (task_directory / "case_task.py").write_text(TASK_SOURCE.replace("0.01", rate))
            proxy.sizes.clear()
            options = "--task-dir", task_directory, "--wait", "--timeout", 90
            deployment.check_command("run", "start", "cluster.toml", *options)
            byte_counts.append(sum(proxy.sizes))
        print(f"downloaded bytes in each run: {byte_counts}")
        return 2 if byte_counts[0] < WEIGHT_BYTES else int(byte_counts[1] > WEIGHT_BYTES / 2)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
