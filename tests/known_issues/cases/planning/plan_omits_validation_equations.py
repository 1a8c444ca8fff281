"""`gpsl plan` says that one epoch does not determine the inputs, although that run reveals every validation input exactly.

Promise: P10* ("The equation count is an upper bound, names the epoch in which it reaches 1").

The client half is Linear(32, 8). One epoch has 40 steps, and early stopping validates every fourth step. Each evaluation
sends the activations of the same validation samples under other client weights. The Task's server half stores what it
receives, and the script solves for the inputs from those activations and the exported checkpoints, as a coordinator can.
With `--control`, `checkpoint_interval_steps` has its default, so only the last step is validated.

Expected: the plan's count is at least the equations that the leader gets for each input value.
Observed: the plan has 0.25 + 0.26 equations and "reached in epoch 2" for a run of 1 epoch. The leader gets 2.5 for each
validation input value, and recovers all of them with an error below 0.00001. Without early stopping, a long run also
validates each checkpoint (11 in an epoch of 117,000 steps).

Cause: `count_equations` (src/gpsl/planning/exposure.py:25) and `_measure_exposure` (src/gpsl/planning/plan.py:345) count
only the training windows. No evaluation enters the count, and the report does not say so.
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
        for port in random.sample(range(23000, 24000), 1000):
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

    def get_status(self, key):
        """Return the value of `key` in `gpsl status --json`, or {} if it is null."""
        return json.loads(self.run_command("status", "--json").stdout or "{}").get(key) or {}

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


def require_condition(condition, timeout_s, description, interval_s=1):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s: {description}")


TASK_SOURCE = """
import json

import torch
from torch import nn

import gpsl


def build_dataset(sample_count, seed):
    inputs = torch.randn(sample_count, 32, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class Head(nn.Linear):
    def forward(self, activations):
        if not self.training and len(activations) == 12:
            with open("received.jsonl", "a") as file:
                print(json.dumps([self.bias.tolist(), activations.tolist()]), file=file)
        return super().forward(activations.relu())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(32, 8)

    def build_server_model(self):
        return Head(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(1280, 1)

    def load_validation_dataset(self, client):
        return build_dataset(12, 2)
"""


def run_case(is_control):
    import safetensors.torch
    import torch

    settings = 'batch_size = 32\nearly_stopping_metric = "loss"\nearly_stopping_evaluations = 10\n'
    settings += "" if is_control else "checkpoint_interval_steps = 4"
    with Deployment(settings, ["a"], TASK_SOURCE) as deployment:
        deployment.write_file("sizes.csv", "name,samples,uplink\na,1280,100\n")
        options = ["--clients", "sizes.csv", "--iterations", 0, "--json"]
        exposure = json.loads(deployment.check_command("plan", "cluster.toml", *options))["exposure"]
        (deployment.directory / "received.jsonl").unlink(missing_ok=True)
        deployment.start_process("0")
        deployment.start_process("a")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--wait", "--timeout", 90)
        history = json.loads(deployment.check_command("run", "metrics", "--history", "--json"))
        received = {}
        for bias, activations in map(json.loads, deployment.read_file("received.jsonl").splitlines()):
            received.setdefault(tuple(bias), torch.tensor(activations))
        matrices, targets = [], []
        for step in sorted({evaluation["step"] for evaluation in history}):
            deployment.check_command("export", "--prefixed", "--step", step, "--output", "model.safetensors")
            state = safetensors.torch.load((deployment.directory / "model.safetensors").read_bytes())
            matrices.append(state["client.weight"])
            targets.append((received[tuple(state["server.bias"].tolist())] - state["client.bias"]).T)
    estimates = (torch.linalg.pinv(torch.cat(matrices).double()) @ torch.cat(targets).double()).T
    max_error = float((estimates - torch.randn(12, 32, generator=torch.Generator().manual_seed(2))).abs().max())
    print(f"plan: {exposure}; {len(matrices)} evaluations; largest error of a recovered input value: {max_error:.2g}")
    return int(max_error < 0.01 and exposure["determining_epochs"] != 1)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
