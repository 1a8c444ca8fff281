"""The server changes a schedule that the client half reads, and the run trains to its end with the stale value.

Promise: T8 (the run pauses if a value that client layers read changes). No regression: 0.5.0 has it too.

Both halves call `warmup.get_factor`, and `compute_loss` passes the step, which the method stores. Expected: the run
pauses. Observed: it finishes without a warning, and the client's factor stays at 0.1 instead of reaching 1.
`--control` assigns `warmup.step` in `compute_loss` itself.

Cause: `_iterate_values` (src/gpsl/model/checks/read_values.py:164) and `_is_helper_cache` (line 126) look for the
server's writes in `_step_search`, which skips every function that the client's code also reaches (line 107).
"""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PORT_RANGE = os.environ.get("GPSL_CASE_PORTS")
"""FIRST-LAST. Without it, the operating system selects the ports."""


class Deployment(contextlib.ExitStack):
    """The replicas "0", "1", ... and the clients `client_names`, as separate processes in a temporary directory."""

    def __init__(self, settings, client_names, task_source, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.replica_names = [str(index) for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.kill_process(name) for name in list(self.processes)])
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        self.write_file("cluster.toml", f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        self.write_file("clients.csv", "\n".join(["name", *client_names]))
        self.write_file("case_task.py", task_source)
        for name in client_names:
            (self.directory / "data" / name).mkdir(parents=True)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        first_port, last_port = map(int, (PORT_RANGE or "0-0").split("-"))
        for port in random.sample(range(first_port, last_port + 1), last_port + 1 - first_port):
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", port))
                break
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_file(self, relative_path, text):
        """Replace the file atomically."""
        (path := self.directory / relative_path).parent.mkdir(parents=True, exist_ok=True)
        (temporary_path := path.with_name(".partial")).write_text(text)
        temporary_path.replace(path)

    def read_file(self, relative_path):
        return path.read_text() if (path := self.directory / relative_path).exists() else ""

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": 170}
        return subprocess.run(command, cwd=self.directory, env=self.environment, **options)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def start_process(self, name, *options, working_directory=".", environment=None):
        """Start a replica or a client. Its output is appended to `NAME.log`."""
        root = self.directory
        if name in self.client_names:
            arguments = ["client", "--bundle", root / "bundles/clients" / name, "--data-dir", root / "data" / name]
        else:
            arguments = ["coordinator", "--bundle", root / "bundles/replicas" / name, "--listen-host", "127.0.0.1"]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", root / "state" / name, *options]
        with (root / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command,
                cwd=root / working_directory,
                env=self.environment | (environment or {}),
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )

    def start_all(self):
        for name in [*self.replica_names, *self.client_names]:
            self.start_process(name)

    def start_run(self, *options):
        return self.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 150, *options)

    def get_status(self):
        return json.loads(self.check_command("status", "--json"))

    def stop_process(self, name):
        self.processes[name].terminate()
        self.processes[name].wait()
        self.kill_process(name)

    def kill_process(self, name):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def wait_until(condition, timeout_s, interval_s=1):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return bool(is_true)


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class Warmup:
    def __init__(self):
        self.step = 0

    def get_factor(self, step=None):
        if step is not None:
            self.step = step
        return min(1.0, 0.1 + self.step / 10)


class Stem(nn.Module):
    def __init__(self, warmup):
        super().__init__()
        self.warmup, self.bias = warmup, nn.Parameter(torch.zeros(1))

    def forward(self, inputs):
        return inputs * self.warmup.get_factor() + 0 * self.bias


class CaseTask(gpsl.Task):
    def __init__(self):
        self.warmup, self.step_count = Warmup(), 0

    def build_client_model(self):
        return Stem(self.warmup)

    def build_server_model(self):
        return nn.Linear(8, 8)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.0)

    def compute_loss(self, outputs, labels):
        self.step_count += 1
        UPDATE
        return outputs.square().mean()

    def load_dataset(self, client):
        inputs = torch.randn(800, 8, generator=torch.Generator().manual_seed(0))
        return torch.utils.data.TensorDataset(inputs, torch.zeros(800))
"""
ERROR_TEXT = "reads state that training has changed"


def run_case(is_control):
    update = "self.warmup.step = self.step_count" if is_control else "self.warmup.get_factor(self.step_count)"
    with Deployment("batch_size = 20", "a", TASK_SOURCE.replace("UPDATE", update)) as deployment:
        deployment.start_all()
        result = deployment.run_command("run", "start", "cluster.toml", "--timeout", 150)

        def is_reported():
            return ERROR_TEXT in " ".join(result.stderr.split()) + deployment.read_file("0.log")

        if not wait_until(lambda: is_reported() or ": finished" in deployment.check_command("status"), 40):
            raise RuntimeError(result.stderr + deployment.check_command("status"))
        print("the change is reported" if is_reported() else "the run finished, and the client's factor stayed at 0.1")
        return int(not is_reported())


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
