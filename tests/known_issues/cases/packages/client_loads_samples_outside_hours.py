"""A client keeps loading samples long after the end of its policy's training_hours.

Promise: docs/guides/clinic-administrator.md says that outside its hours a client "computes and transfers nothing.
It stops and starts within about 10 s."
The hours end while the client takes an epoch's inventory of 400 samples without ids, which load in 0.2 s each.
In the control they load at once, so the hours end during training.
Expected: no load later than 20 s after the end. Observed: the loads continue until the case stops the client, 45 s
after the end. A slow `load_dataset` also runs to its end, and the client then sends the inventory outside its hours.

Cause: src/gpsl/client/connection/runner.py:427 applies the hours only in a timer of the event loop. `take_inventory`
blocks that loop for all its checks, which include gpsl's own pass over every sample (`_list_input_keys` in
src/gpsl/client/validation/split_listing.py). Its limit is departure_timeout_s: 86,400 s with max_prefetch_bytes.
"""

import contextlib
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT_RANGE = range(31000, 32000)
"""Below the ephemeral ports, so that no outgoing connection takes a reserved port."""


class Deployment(contextlib.ExitStack):
    """One replica and its clients. Each process has a working directory of its own name."""

    def __init__(self, settings, client_names, task_name="case_task:CaseTask"):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        client_port, peer_port = self.reserve_port(), self.reserve_port()
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        self.write_file("clients.csv", "\n".join(["name", *client_names]))
        self.write_file("policy.toml", 'task_source = "signed"\n')
        self.write_file(
            "cluster.toml",
            f'[training]\ntask = "{task_name}"\n{settings}\n'
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n',
        )
        for name in ["replica", *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            reservation = self.enter_context(socket.socket())
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", port))
                reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                return port
        raise RuntimeError(f"no port of {PORT_RANGE} is free")

    def write_file(self, relative_path, text):
        (path := self.directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=120)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def start_process(self, name, *options, state_directory=None):
        if name == "replica":
            arguments = ["coordinator", "--bundle", "../bundles/replicas/0", "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
            arguments += [] if "--policy" in options else ["--policy", "../policy.toml"]
        arguments += ["--state-dir", state_directory or self.directory / name / "state", *options]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                [sys.executable, "-P", "-m", "gpsl", *arguments],
                cwd=self.directory / name,
                env=self.environment,
                stdout=log_file,
                stderr=log_file,
            )

    def start_all(self):
        for name in ["replica", *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            process.terminate()
            process.wait()


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


class SlowDataset(torch.utils.data.Dataset):
    def __init__(self, log_path, load_time_s):
        self.log_path, self.load_time_s = log_path, load_time_s

    def __len__(self):
        return 400

    def __getitem__(self, index):
        time.sleep(self.load_time_s)
        with self.log_path.open("a") as log_file:
            print(time.time(), file=log_file)
        inputs = torch.randn(8, generator=torch.Generator().manual_seed(int(index)))
        return inputs, (inputs[:2] > 0).float()


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)

    def load_dataset(self, client):
        return SlowDataset(client.data_dir / "load_times.txt", self.config["load_time_s"])

    def load_validation_dataset(self, client):
        inputs = torch.randn(32, 8, generator=torch.Generator().manual_seed(1000))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, :2] > 0).float())
"""
REMAINING_HOURS_S = 40
OBSERVATION_S = 45
MAX_OVERRUN_S = 20


def run_case(is_control):
    settings = f"batch_size = 32\nepochs = 100000\n[task]\nload_time_s = {0 if is_control else 0.2}"
    with Deployment(settings, "a") as deployment:
        deployment.write_file("my-task/case_task.py", TASK_SOURCE)
        deployment.start_process("replica")
        deployment.check_command("run", "start", "cluster.toml", "--task-dir", "my-task")
        end_time = int(time.time()) + REMAINING_HOURS_S
        hours = "-".join(time.strftime("%H:%M:%S", time.gmtime(value)) for value in (end_time - 3600, end_time))
        deployment.write_file("policy.toml", f'task_source = "signed"\ntraining_hours = "{hours}"\ntime_zone = "UTC"\n')
        deployment.start_process("a")
        time.sleep(end_time + OBSERVATION_S - time.time())
        process = deployment.processes.pop("a")
        process.kill()
        process.wait()
        lines = (deployment.directory / "a" / "load_times.txt").read_text().split("\n")[:-1]
        offsets_s = [float(line) - end_time for line in lines]
        print(f"{len(offsets_s)} loads, from {offsets_s[0]:.1f} s to {offsets_s[-1]:.1f} s after the end of the hours")
        if not offsets_s[0] < 0 < offsets_s[-1] + 10:
            return 2
        return int(offsets_s[-1] > MAX_OVERRUN_S)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
