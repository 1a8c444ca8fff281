"""`gpsl run wait` never returns for a finished and evaluated run if the leader can no longer load that run's Task.

Promises: O5 and E4. docs/reference/commands.md: `run wait` "waits for the run's final evaluation".

A run finishes, and its final evaluation commits. The Task's module is then removed from the replica's host, as when the next
experiment replaces it, and the replica restarts. With `--control`, the module stays.

Expected: `gpsl run wait --timeout 5` exits with 0, since `gpsl run metrics` already has the final result.
Observed: it prints "finished" every 10 s, and does not exit.

Cause: src/gpsl/cli/run_wait.py:119 needs `status.leader`, which src/gpsl/replica/coordinator/core.py:252 omits while the Task is
not loaded. `ReplicaStatus.awaits_final_evaluation` is false, but is not read.
"""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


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

    def load_validation_dataset(self, client):
        return build_dataset(1000 + ord(client.data_dir.name), 200)
"""


def run_case(is_control):
    with Deployment("batch_size = 32", TASK_SOURCE, "a") as deployment:
        deployment.start_processes("replica0", "a")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--wait", "--timeout", 90)
        deployment.stop_processes("replica0", "a")
        if not is_control:
            (deployment.directory / "replica0" / "case_task.py").unlink()
        deployment.start_processes("replica0")

        def has_attempted_load():
            status = deployment.get_status()
            return status.get("leader") or (status.get("run") and "case_task" in status["replicas"][0]["problem"])

        require_condition(has_attempted_load, 90, "attempt to load the Task")
        deployment.check_command("run", "metrics")
        deployment.start_process("wait", "run", "wait", "--timeout", 5)
        has_exited = wait_until(lambda: deployment.processes["wait"].poll() is not None, 45)
        print(f"exit code {deployment.processes['wait'].poll()}; last lines:", deployment.read_log("wait").splitlines()[-2:])
        return int(not has_exited)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
