"""A run with a row store hangs for ever if a clinic's hours never overlap with the run's own hours.

Promise: F9 (hours that never overlap refuse or pause the run).

The client layers are frozen and the run has `max_prefetch_bytes`, so the clinics need not be online together. But the run
has `cluster.training_hours`, outside which nothing is uploaded, and the hours of client b lie outside them.
Expected: `run start` refuses the run, or it pauses and names the hours. Observed: it stays in `starting` without an
error. b never times out, and the queue is held. `gpsl evaluate` takes the same path.

Cause: `ClientHours.apply_hours` (src/gpsl/replica/coordinator/membership/client_hours.py:50-55) and
`check_requested_hours` (lines 63-67) skip every test unless `_needs_clients_together`. Such a run still needs each
client together with `cluster.training_hours` (src/gpsl/replica/coordinator/run_leader.py:312-313).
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


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU()).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.data_dir.name)))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""


def format_hours(start_offset_h):
    start = datetime.now(UTC) + timedelta(hours=start_offset_h)
    return f'training_hours = "{start:%H:%M}-{start + timedelta(hours=8):%H:%M}"\ntime_zone = "UTC"'


def run_case(is_control):
    settings = f"batch_size = 32\nmax_prefetch_bytes = 100_000_000\n[cluster]\n{format_hours(-1)}"
    with Deployment(settings, "ab") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        (deployment.directory / "b" / "policy.toml").write_text(format_hours(-2 if is_control else 11))
        deployment.start_process("replica0")
        deployment.start_process("a")
        deployment.start_process("b", "--policy", "policy.toml")
        if not wait_until(lambda: "UTC" in deployment.run_command("clients", "list", "--json").stdout, 90):
            return 2
        result = deployment.run_command("run", "start", "cluster.toml")
        if result.returncode:
            return 0 if "hours" in result.stderr else 2
        has_verdict = wait_until(lambda: deployment.get_json("run", "list")[0]["phase"] in ("paused", "finished"), 60)
        print(deployment.get_json("run", "list"))
        return int(not has_verdict)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
