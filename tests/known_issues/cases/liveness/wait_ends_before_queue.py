"""`gpsl run wait` fails at once if the last queued run is deleted, although the earlier runs have not ended.

Promise: E4 (`run wait` awaits the queue; experiments.md: "Until the queue is empty").

A run is paused at step 0, and two more are queued. While `gpsl run wait` runs, the operator deletes the last one.
Expected: the command keeps waiting for the others. Observed: it exits with 1 and "the cluster no longer has run".
Likewise, it exits with 0 while runs that were queued after its start still wait.

Cause: `wait_for_run` (src/gpsl/cli/run_wait.py:55) selects the last queued run once, and follows only that id.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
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


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(1)
    return bool(is_true)


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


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
        return torch.utils.data.TensorDataset(torch.ones(64, 8), torch.arange(64) % 2)
"""


def run_case(is_control):
    with Deployment("batch_size = 32", "a") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        deployment.start_process("replica0")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--pause-at", 0, "--timeout", 90)
        for name in ("second", "third"):
            deployment.check_command("run", "start", "cluster.toml", "--no-check", "--queue", "--name", name)
        log_path = deployment.directory / "wait.log"
        with log_path.open("w") as log_file:
            deployment.processes["wait"] = process = subprocess.Popen(
                [sys.executable, "-P", "-m", "gpsl", "run", "wait"],
                cwd=deployment.directory,
                env=deployment.environment,
                stdout=log_file,
                stderr=log_file,
            )
        if not wait_until(lambda: "holds the queue" in log_path.read_text(), 60):
            return 2
        deployment.check_command("run", "delete", "second" if is_control else "third")
        has_ended = wait_until(lambda: process.poll() is not None, 15)
        print(f"exit code {process.poll()}: {log_path.read_text().splitlines()[-1]}")
        return int(has_ended)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
