"""A client keeps loading and computing validation samples long after its policy's hours have ended.

Promise: F9 (outside its hours a client computes and transfers nothing, within about 10 s).

Each of the 4,000 validation samples takes 25 ms to load, as an X-ray does, and the hours end during the evaluation.
Expected: the last load is at most about 10 s after the hours. Observed: the client works through the whole request of up
to 4,096 rows, although it has ended its session and cannot send the reply. The last load was 116 s after the hours.

Cause: `ClientProtocol.set_availability` (src/gpsl/client/connection/protocol.py:183-189) only calls `_discard_work`. A
validation job is scheduled with `is_current = lambda: True` (line 355), and `run_job` otherwise ends only with a
new announcement, which the client ignores outside its hours.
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
import time

import torch
from torch import nn

import gpsl


class SlowDataset(torch.utils.data.Dataset):
    is_held_out = True

    def __init__(self, directory, row_count):
        self.log_path, self.row_count = directory / "last_load", row_count

    def __len__(self):
        return self.row_count

    def __getitem__(self, index):
        time.sleep(0.025)
        self.log_path.touch()
        return torch.full((8,), index / 4000), torch.tensor(index % 2)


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
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(1))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())

    def load_validation_dataset(self, client):
        return SlowDataset(client.data_dir, self.config["validation_rows"])
"""
OPEN_DURATION_S, ALLOWED_DELAY_S = 45, 25


def run_case(is_control):
    settings = f"batch_size = 32\nmax_steps = 5\nclient_chunk_size = 16\n[task]\nvalidation_rows = {40 if is_control else 4000}"
    with Deployment(settings, "a") as deployment:
        deployment.write_module("case_task.py", TASK_SOURCE)
        deployment.start_process("replica0")
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        end = datetime.now(UTC).replace(microsecond=0) + timedelta(seconds=OPEN_DURATION_S)
        hours = f"{end - timedelta(hours=8):%H:%M:%S}-{end:%H:%M:%S}"
        (deployment.directory / "a" / "policy.toml").write_text(f'training_hours = "{hours}"\ntime_zone = "UTC"')
        deployment.start_process("a", "--policy", "policy.toml")
        deployment.check_command("run", "wait", "--step", 5)
        if datetime.now(UTC) > end:
            return 2
        log_path = deployment.directory / "a" / "last_load"
        wait_until(lambda: time.time() > end.timestamp() + ALLOWED_DELAY_S + 10, 150)
        delay_s = log_path.stat().st_mtime - end.timestamp()
        print(f"the latest validation sample so far was loaded {delay_s:+.0f} s after the end of the hours")
        return int(delay_s > ALLOWED_DELAY_S)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
