"""A replica with a row store exits when connections use up a gateway's file descriptors.

Promises: R10 ("No fault of the store changes the result. A missing or damaged block is fetched again"), R11 (rows go
to memory if the disk fails), C16 (thousands of connects cause no election), and no crash.

The replica runs under `ulimit -n 256`, and 300 TCP connections to its client port stay open for 20 s without a
handshake. As many clinics, or a reconnection of all at once, would take the same descriptors.
Expected: connections beyond the limit are refused, the replica keeps running, and commits continue afterwards, as
they do with 100 connections (`--control`).
Observed: the gateway raises `OSError: [Errno 24] Too many open files`, and `gpsl coordinator` exits with code 1. With
three replicas, the next leader exits in the same way, so the cluster has no majority.

Cause: a gateway accepts connections without a limit (src/gpsl/replica/gateway/process.py:108), and the store opens a
file for each operation. `_read_range` (replica/gateway/store/blocks.py:136) turns EMFILE into a damaged block, so
intact rows count as lost. `WindowFiller._write_rows` (replica/gateway/store/fills.py:38) then calls `np.unique` for
the first time. That imports `numpy.ma`, which needs a descriptor too, and the exception ends the process.
"""

import contextlib
import json
import os
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """One replica and one `gpsl client` process for each of `client_names`, in a temporary directory."""

    def __init__(self, settings, client_names, task_source):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "case_task.py").write_text(task_source)
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(
            f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.client_port}\npeer_port = {peer_port}\n'
        )
        for name in client_names:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=120)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_run_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}").get("run") or {}

    def start_process(self, name):
        if name == "replica":
            arguments = ["coordinator", "--bundle", "bundles/replicas/0", "--listen-host", "127.0.0.1"]
            arguments += ["--gateways", "1"]
        else:
            arguments = ["client", "--bundle", f"bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", f"state-{name}"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command,
                cwd=self.directory,
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
                process_group=0,
                preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)),
            )

    def start_all(self):
        for name in ["replica", *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


DESCRIPTOR_LIMIT = 256
CONNECTION_DURATION_S = 20
TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(6400, 8, generator=torch.Generator().manual_seed(0))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""


def run_case(is_control):
    settings = "batch_size = 16\nwindow_steps = 1\nepochs = 10_000\nmax_prefetch_bytes = 10_000_000"
    with Deployment(settings, "a", TASK_SOURCE) as deployment:
        deployment.start_all()
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        if not wait_until(lambda: deployment.get_run_status().get("committed_steps"), 90):
            raise RuntimeError("no step has committed")
        replica, address = deployment.processes["replica"], ("127.0.0.1", deployment.client_port)
        with contextlib.ExitStack() as connections:
            for _ in range(100 if is_control else 300):
                with contextlib.suppress(OSError):
                    connections.enter_context(socket.create_connection(address, timeout=5))
            wait_until(lambda: replica.poll() is not None, CONNECTION_DURATION_S)
        if replica.poll() is not None:
            print(f"the replica exited with code {replica.returncode}:")
            print(*(deployment.directory / "replica.log").read_text().splitlines()[-2:], sep="\n")
            return 1
        step_count = deployment.get_run_status().get("committed_steps", 0)
        has_progress = wait_until(lambda: deployment.get_run_status().get("committed_steps", 0) > step_count, 90)
        print(f"the replica is running; commits after step {step_count}: {has_progress}")
        return int(not has_progress)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
