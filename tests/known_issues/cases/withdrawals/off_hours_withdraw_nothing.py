"""A connected client that is outside its own `training_hours` withdraws nothing, while its stored rows train.

Promise: D11. The clinic deletes 3 images during a pause, and restarts its client. With `--control`, it has no hours.

Expected: the deleted images train no more. Observed: they train in the later epochs.

Cause: a client compares its stored rows with its dataset only while its policy lets it compute.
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

import numpy as np
from PIL import Image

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
import json
import os
import time

import torch
from torch import nn

import gpsl
from gpsl.data import ImageDataset


def record_images(file_name, outputs):
    numbers = ((outputs[:, 2:12] > 0.5) * 2 ** torch.arange(10)).sum(1).tolist()
    with open(file_name, "a") as file:
        print(json.dumps(numbers), file=file)


class Server(nn.Linear):
    def forward(self, inputs):
        return torch.cat([inputs[:, :12], super().forward(inputs)], 1)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.PReLU()).requires_grad_(False)

    def build_server_model(self):
        return Server(64, 1)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        if outputs.requires_grad:
            time.sleep(0 if os.path.exists("is-fast") else 1.5)
            record_images("trained", outputs)
        return nn.functional.mse_loss(outputs[:, 12:], labels)

    def compute_metrics(self, outputs, labels):
        record_images("validated", outputs)
        return {"prevalence": float(labels.mean())}

    def load_dataset(self, client):
        return gpsl.split_dataset(ImageDataset(client.data_dir, ["Mass"], image_size=8), 0.25)[0]

    def load_validation_dataset(self, client):
        return gpsl.split_dataset(ImageDataset(client.data_dir, ["Mass"], image_size=8), 0.25)[1]
"""


def write_images(directory, image_numbers):
    """Write `NUMBER.png`, whose pixels 2 to 11 are the bits of the number."""
    for number in image_numbers:
        pixels = np.random.default_rng(number).integers(0, 256, 64, np.uint8)
        pixels[:12] = [0, 255, *(255 * (number >> bit & 1) for bit in range(10))]
        Image.fromarray(pixels.reshape(8, 8)).save(directory / f"{number}.png")


def read_batches(deployment, file_name):
    """Return the image numbers of each batch that the server half has recorded."""
    return [json.loads(line) for line in deployment.read_file(file_name).splitlines()]


def pause_after_steps(deployment, step_count):
    deployment.start_all()
    deployment.start_run()
    if not wait_until(lambda: len(read_batches(deployment, "trained")) >= step_count, 120):
        raise RuntimeError(f"the run has not trained {step_count} steps")
    deployment.check_command("run", "pause")


SETTINGS = """batch_size = 10
epochs = 3
max_prefetch_bytes = 100000000
[cluster]
departure_timeout_s = 12
"""
RECHECK_WAIT_S = 36


def write_labels(deployment, labels):
    rows = "".join(f"{number}.png,{label}\n" for number, label in labels.items())
    deployment.write_file("data/a/labels.csv", "path,Mass\n" + rows)


def run_case(is_control):
    with Deployment(SETTINGS, "a", TASK_SOURCE) as deployment:
        labels = {number: number % 2 for number in range(100, 340)}
        write_images(deployment.directory / "data/a", labels)
        write_labels(deployment, labels)
        pause_after_steps(deployment, 6)
        time.sleep(5)
        withdrawn = read_batches(deployment, "trained")[1][:3]
        deployment.stop_process("a")
        write_labels(deployment, {number: label for number, label in labels.items() if number not in withdrawn})
        for number in withdrawn:
            (deployment.directory / f"data/a/{number}.png").unlink()
        day = time.strftime("%a", time.gmtime(time.time() + 3 * 86400))
        deployment.write_file("policy.toml", f'training_hours = "{day} 01:00-05:00"\ntime_zone = "UTC"')
        deployment.start_process("a", *([] if is_control else ["--policy", "policy.toml"]))
        time.sleep(RECHECK_WAIT_S)
        first_step = len(read_batches(deployment, "trained"))
        deployment.write_file("is-fast", "")
        deployment.check_command("run", "resume")
        if not wait_until(lambda: len(read_batches(deployment, "trained")) > 52, 60):
            raise RuntimeError("the run has not trained 53 steps")
        uses = [n for batch in read_batches(deployment, "trained")[first_step:] for n in batch if n in withdrawn]
        print(f"the deleted images were used {len(uses)} times")
        return int(bool(uses))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
