"""A helper that both halves call pauses the run if it assigns a scratch attribute under a flag and also stores a statistic of it.

Promise: docs/reference/task.md. Each call overwrites the attribute before it reads it, and no code reads the statistic.
Observed: the run pauses at step 0 with "the client model reads state that training has changed (helper.mask)".
467c9783 and c970bd03 finish. `--control`: the step does not call the helper.

Cause: `has_derived_state` in `ValueFlow.can_affect_result` (model/checks/value_flow.py:113, from 99734504) is true for any
derived attribute, also for one that reaches no result. Arguments select cases.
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


BASE_TASK = """
import functools, logging, sys, time
import torch
from torch import nn
import gpsl

logger = logging.getLogger("task")

class BaseTask(gpsl.Task):
    step_count = 0
    def build_client_model(self):
        return nn.Linear(8, 8)
    def build_server_model(self):
        return nn.Linear(8, 8)
    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)
    def compute_loss(self, outputs, labels):
        self.step_count += 1
        time.sleep(0.05)
        if self.step_count == 20:
            open("step-20", "w").close()
        return self.adjust_loss(outputs.square().mean(), outputs)
    def adjust_loss(self, loss, outputs):
        return loss
    def load_dataset(self, client):
        inputs = torch.randn(1200, 8, generator=torch.Generator().manual_seed(0))
        return torch.utils.data.TensorDataset(inputs, torch.zeros(1200))
"""
IS_CONTROL = "--control" in sys.argv


def run_task(source, restarts_replica=False):
    """Return the run's final status line, and the exported bytes of each tensor if the run has finished."""
    from safetensors.numpy import load_file

    with Deployment("batch_size = 20\nsample_order_seed = 1", "a", BASE_TASK + source) as deployment:
        deployment.start_all()
        deployment.start_run()
        if restarts_replica:
            if not wait_until((deployment.directory / "step-20").exists, 90, 0.05):
                raise RuntimeError("the run did not reach step 20")
            deployment.kill_process("0")
            deployment.start_process("0")

        def get_status_line():
            return " ".join(deployment.run_command("status").stdout.split()).partition(" Run ")[2]

        if not wait_until(lambda: any(x in get_status_line() for x in (": finished", "paused", "Blocked: steps")), 120):
            raise RuntimeError("the run neither finished nor paused: " + get_status_line())
        if ": finished" not in (status_line := get_status_line()):
            return status_line[34:300], None
        deployment.check_command("export", "--output", "model.safetensors")
        tensors = load_file(deployment.directory / "model.safetensors")
        return status_line[34:90], {key: value.tobytes() for key, value in tensors.items()}


TEMPLATE = """
class Helper:
{methods}

class Layer(nn.Linear):
    def forward(self, inputs):
        outputs = super().forward(inputs)
        {client_code}
        return outputs

class CaseTask(BaseTask):
    def __init__(self):
        self.helper = Helper()
    def build_client_model(self):
        layer = Layer(8, 8)
        layer.helper = self.helper
        return layer
    def adjust_loss(self, loss, outputs):
        {step_code}
        return loss
"""
MASK_METHODS = """
    def __init__(self):
        self.mask = None
    def drop(self, inputs, training):
        if training:
            self.mask = torch.rand_like(inputs) > 0.1
            self.kept_fraction = self.mask.float().mean().item()
            return inputs * self.mask
        return inputs
"""
SCALE_METHODS = """
    def __init__(self):
        self.scale = None
    def normalize(self, inputs, enabled=True):
        if not enabled:
            return inputs
        self.scale = inputs.detach().abs().amax(1, keepdim=True) + 1
        self.normalized = inputs.detach() / self.scale
        return inputs / self.scale
"""
CASES = {
    "mask": (
        MASK_METHODS,
        "outputs = self.helper.drop(outputs, self.training)",
        "loss = loss + self.helper.drop(outputs, True).square().mean()",
    ),
    "scale": (
        SCALE_METHODS,
        "outputs = self.helper.normalize(outputs)",
        "loss = loss + self.helper.normalize(outputs).square().mean()",
    ),
}


def check_case(name):
    methods, client_code, step_code = CASES[name]
    source = TEMPLATE.format(methods=methods, client_code=client_code, step_code="pass" if IS_CONTROL else step_code)
    status_line, weights = run_task(source)
    print(name, status_line)
    return weights is not None


if __name__ == "__main__":
    try:
        results = [check_case(name) for name in [x for x in sys.argv[1:] if x in CASES] or CASES]
    except Exception as error:
        print("set-up failed:", repr(error))
        sys.exit(2)
    sys.exit(int(not all(results)))
