"""`gpsl run sign-task` does not repair a run after a restore of all replicas: the clients keep the old signature.

Promise: F11 ("`sign-task` repairs a reissue or restore"). The clients' own error message recommends the command.

The replica's state directory is backed up after the delivered run `first`. A second delivered run follows, and the
backup is restored. The operator continues `first`, of which no client has seen a later commit. The clients refuse
its package, because it was signed before that of the second run, and ask for `gpsl run sign-task`.

Expected: after `sign-task`, and `run pause` and `run resume`, the run trains.
Observed: `sign-task` exits with 0, but every client repeats the same refusal, and no step commits until the leader
is restarted. `--control` leaves out the second run.

Cause: `Coordinator._apply_entry` (src/gpsl/replica/coordinator/core.py:403-411) has no case for `SignPackage`. The
gateways announce the settings that the `RunLeader` broadcast when it was created
(src/gpsl/replica/coordinator/run_leader.py:132), and a trainer that has refused the old signature is not asked again
unless a `PauseRun` follows its error.
"""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, client_names="ab", replica_count=1, python=sys.executable):
        super().__init__()
        self.processes, self.client_names, self.python = {}, list(client_names), python
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes))
        self.bundle_directory, self.client_options = self.directory / "bundles", []
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"}
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [*self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def write_package(self, source):
        """Write the directory for `--task-dir package`, and a policy that accepts signed packages."""
        (self.directory / "package").mkdir(exist_ok=True)
        (self.directory / "package" / "case_task.py").write_text(source)
        (self.directory / "policy.toml").write_text('task_source = "signed"')
        self.client_options = ["--policy", self.directory / "policy.toml"]

    def run_command(self, *arguments, timeout_s=120):
        command = [self.python, "-P", "-m", "gpsl", *map(str, arguments)]
        environment = self.environment | {"GPSL_BUNDLE": str(self.bundle_directory / "operator")}
        return subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=timeout_s)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_runs(self):
        """Return the rows of `gpsl run list` by name."""
        return {row["name"]: row for row in json.loads(self.run_command("run", "list", "--json").stdout or "[]")}

    def start_processes(self, *names):
        for name in names:
            if name in self.client_names:
                arguments = ["client", "--bundle", self.bundle_directory / "clients" / name, *self.client_options]
                arguments += ["--data-dir", self.directory / name]
            else:
                bundle = self.bundle_directory / "replicas" / name.removeprefix("replica")
                arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1", "--gateways", "1"]
            command = [self.python, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
            with (self.directory / f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
                )

    def stop_processes(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()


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
        return build_dataset(ord(client.data_dir.name), 100)

    def load_validation_dataset(self, client):
        return build_dataset(1000 + ord(client.data_dir.name), 200)
"""


def has_session_or_refusal(deployment):
    leader = deployment.get_status().get("leader")
    return bool(leader) and (leader["connected_clients"] == 2 or len(leader["client_problems"]) == 2)


def run_case(is_control):
    with Deployment("batch_size = 16") as deployment:
        deployment.write_package(TASK_SOURCE)
        deployment.start_processes("replica0", "a", "b")
        start_arguments = ["run", "start", "cluster.toml", "--task-dir", "package", "--no-check", "--timeout", 90]
        deployment.check_command(*start_arguments, "--name", "first", "--wait")

        state_directory, backup_directory = deployment.directory / "replica0" / "state", deployment.directory / "backup"
        deployment.stop_processes("replica0")
        shutil.copytree(state_directory, backup_directory)
        if not is_control:
            deployment.start_processes("replica0")
            deployment.check_command(*start_arguments, "--name", "second", "--wait")
            deployment.stop_processes("replica0")
        shutil.rmtree(state_directory)
        shutil.copytree(backup_directory, state_directory)
        deployment.start_processes("replica0")

        deployment.check_command("run", "continue", "--epochs", 50, "--timeout", 60)
        require_condition(lambda: has_session_or_refusal(deployment), 60, "answer of the clients")
        deployment.check_command("run", "pause")
        paused_step = deployment.get_status()["run"]["committed_steps"]
        deployment.check_command("run", "sign-task", "cluster.toml", "--task-dir", "package")
        deployment.check_command("run", "resume")

        has_trained = wait_until(lambda: deployment.get_runs()["first"]["committed_steps"] > paused_step, 60)
        print(f"after sign-task at step {paused_step}: {deployment.get_runs()['first']}")
        return int(not has_trained)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
