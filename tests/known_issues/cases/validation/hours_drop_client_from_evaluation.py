"""A clinic outside its hours times out of the final evaluation after 45 s, so the run's result omits it for good.

Promise: F9 (outside its hours a client does not time out; clinic-administrator.md: "Its timeouts do not run").

Client b has few training samples, and none in the run's last step. Its policy's hours are closed when that step commits,
and open again 80 s later. Its process runs and stays connected, and `departure_timeout_s` has its default of 300 s.
Expected: the final evaluation waits for b's hours, as a step and `gpsl evaluate` do. Observed: after 45 s the result is
recorded without b, `run wait` exits with 0, and the evaluation is never repeated.

Cause: only `ClientTimers` knows the clients' hours (src/gpsl/replica/coordinator/membership/client_hours.py:56).
`Evaluation._is_expired` (src/gpsl/replica/coordinator/evaluation.py:378-388) has its own timer, and takes a client
without a session, as outside its hours, for one that has stopped.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from datetime import UTC, datetime, timedelta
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


def create_dataset(seed, row_count):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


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
        return create_dataset(ord(client.data_dir.name), 6400 if client.data_dir.name == "a" else 10)

    def load_validation_dataset(self, client):
        return create_dataset(1000 + ord(client.data_dir.name), 64)
"""
CLOSED_DURATION_S = 80


def run_case(is_control):
    with Deployment("batch_size = 32\nmax_steps = 5", "ab") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        deployment.start_all()
        deployment.check_command("run", "start", "cluster.toml", "--pause-at", 4, "--wait", "--timeout", 90)
        deployment.stop_process("b")
        start = datetime.now(UTC) + timedelta(seconds=-60 if is_control else CLOSED_DURATION_S)
        hours = f"{start:%H:%M:%S}-{start + timedelta(hours=8):%H:%M:%S}"
        (deployment.directory / "b" / "policy.toml").write_text(f'training_hours = "{hours}"\ntime_zone = "UTC"')
        deployment.start_process("b", "--policy", "policy.toml")
        if not wait_until(lambda: hours in deployment.check_command("clients", "list", "--json"), 30):
            return 2
        deployment.check_command("run", "resume")
        deployment.check_command("run", "wait", "--step", 5)
        if not is_control and datetime.now(UTC) > start - timedelta(seconds=47):
            return 2
        deployment.check_command("run", "wait")
        print(f"the run has ended {(start - datetime.now(UTC)).total_seconds():.0f} s before b's hours")
        wait_until(lambda: not deployment.get_json("run", "metrics")["missing_clients"], 55)
        result = deployment.get_json("run", "metrics")
        print(f"{result['sample_count']} samples, missing clients: {result['missing_clients']}")
        return int(bool(result["missing_clients"]))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
