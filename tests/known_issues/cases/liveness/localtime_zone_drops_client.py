"""A policy with time_zone = "localtime" is accepted, and its client is dropped for a timeout outside its hours.

Promise: docs/guides/clinic-administrator.md says that outside its hours a client's "timeouts do not run", and
docs/reference/configuration.md that time_zone is an IANA name. Debian and Ubuntu link the key `localtime` to
/etc/localtime, so it is another zone on each host. PYTHONTZPATH gives the replica UTC, and client b Asia/Tokyo.
The hours of b end during the run. The drop guard is off, as b would be a small share of a large cluster.
The control names the zone "Asia/Tokyo".
Expected: the policy is refused, or the run waits for b. Observed: b departs, and its samples are dropped.

Cause: src/gpsl/training_hours.py:30 accepts every key that `ZoneInfo` can open, and the leader resolves the key again on
its own host (src/gpsl/replica/coordinator/membership/client_hours.py:131).
"""

import contextlib
import importlib.resources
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
        return nn.Sequential(nn.Linear(8, 16), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(160, 8, generator=torch.Generator().manual_seed(0))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, :2] > 0).float())
"""
REMAINING_HOURS_S = 40
TOKYO_OFFSET_S = 9 * 3600


def start_in_zone(deployment, name, zone_name, *options):
    (zone_directory := deployment.directory / name / "zoneinfo").mkdir()
    zone_content = (importlib.resources.files("tzdata") / "zoneinfo" / zone_name).read_bytes()
    (zone_directory / "localtime").write_bytes(zone_content)
    deployment.environment["PYTHONTZPATH"] = str(zone_directory)
    deployment.start_process(name, *options)
    del deployment.environment["PYTHONTZPATH"]


def run_case(is_control):
    settings = "batch_size = 32\nepochs = 100000\n[cluster]\ndeparture_timeout_s = 20\nmax_drop_fraction = 1"
    with Deployment(settings, "ab") as deployment:
        deployment.write_file("my-task/case_task.py", TASK_SOURCE)
        start_in_zone(deployment, "replica", "UTC")
        start_in_zone(deployment, "a", "UTC")
        deployment.check_command("run", "start", "cluster.toml", "--task-dir", "my-task")
        end_time = int(time.time()) + REMAINING_HOURS_S
        limits = end_time - 3600, end_time + TOKYO_OFFSET_S
        hours = "-".join(time.strftime("%H:%M:%S", time.gmtime(limit)) for limit in limits)
        zone_name = "Asia/Tokyo" if is_control else "localtime"
        deployment.write_file("b.toml", f'task_source = "signed"\ntraining_hours = "{hours}"\ntime_zone = "{zone_name}"\n')
        start_in_zone(deployment, "b", "Asia/Tokyo", "--policy", "../b.toml")
        time.sleep(end_time - time.time())
        if deployment.processes["b"].poll() is not None:
            return 0 if "time_zone" in (deployment.directory / "b.log").read_text() and not is_control else 2
        if not deployment.get_status()["run"]["committed_steps"]:
            return 2
        is_dropped = wait_until(lambda: deployment.get_status()["run"]["dropped_samples"], 55)
        print(deployment.check_command("clients", "list"))
        return int(is_dropped)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
