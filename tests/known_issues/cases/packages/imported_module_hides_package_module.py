"""A package's own module is hidden by a standard module that gpsl has imported, and the check on the operator's host passes.

Promise: docs/guides/task-delivery.md says that the directory holds "your other modules", and is the first import path.
The package has `resource/labels.py`, which `python my-task/case_task.py` imports. The control names it `assets`.
Expected: the run finishes, or `gpsl run start` refuses the name, as it does for the Task's own module. Observed: the
command notes that "the Task is not checked on this host", and starts a run that pauses with "'resource' is not a
package", which holds the queue. `statistics.py` and `calendar.py` are hidden too. No message names the conflict.

Cause: src/gpsl/deployment/packages/archive.py:92 checks only the Task's top-level name against the imported modules.
src/gpsl/cli/run_start.py:208 takes every `ModuleNotFoundError` for a library that this host lacks.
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


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(1)
    return bool(is_true)


def wait_for_outcome(deployment, timeout_s):
    """Return the run's status once it has finished or paused, or after `timeout_s`."""
    wait_until(lambda: (deployment.get_status().get("run") or {}).get("phase") in ("finished", "paused"), timeout_s)
    return deployment.get_status()["run"]


TASK_SOURCE = """
import torch
from torch import nn

import gpsl

from DIRECTORY_NAME.labels import LABEL_COLUMNS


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
        return torch.utils.data.TensorDataset(inputs, (inputs[:, LABEL_COLUMNS] > 0).float())
"""


def run_case(is_control):
    directory_name = "assets" if is_control else "resource"
    with Deployment("batch_size = 32", "a") as deployment:
        deployment.write_file("my-task/case_task.py", TASK_SOURCE.replace("DIRECTORY_NAME", directory_name))
        deployment.write_file(f"my-task/{directory_name}/__init__.py", "")
        deployment.write_file(f"my-task/{directory_name}/labels.py", "LABEL_COLUMNS = [0, 1]\n")
        deployment.start_all()
        result = deployment.run_command("run", "start", "cluster.toml", "--task-dir", "my-task")
        print(f"exit code {result.returncode}: {result.stderr}")
        if result.returncode:
            return 0 if "resource" in result.stderr and not is_control else 2
        run = wait_for_outcome(deployment, 90)
        print(f"{run['phase']}, {run['committed_steps']} steps, error: {run['error']!r}")
        return {"finished": 0, "paused": 1}.get(run["phase"], 2)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
