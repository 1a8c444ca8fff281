"""A `load_dataset` that resizes a module-level NumPy array in place fails in each retry after the clinic appends a row.

Promises S8 and T1. `--control` passes `refcheck=False`. Expected: the run finishes, as at 467c9783.
Observed: the load of epoch 1 raises "cannot resize an array that references or is referenced", and the run stays at step 10.

Cause: `_ArrayCopy.owner` (client/datasets/task_snapshot.py:79) is a strong reference, which `ndarray.resize` counts.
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


def write_images(deployment, numbers):
    """Write `NUMBER.png`. Pixels 2 to 11 are the bits of the number."""
    for number in numbers:
        pixels = np.random.default_rng(number).integers(0, 256, 256, np.uint8)
        pixels[:12] = [0, 255, *(255 * (number >> bit & 1) for bit in range(10))]
        Image.fromarray(pixels.reshape(16, 16)).save(deployment.directory / f"data/a/{number}.png")


def write_labels(deployment, labels_by_number):
    rows = "".join(f"{n}.png,{','.join(map(str, labels))}\n" for n, labels in labels_by_number.items())
    deployment.write_file("data/a/labels.csv", f"path,{','.join(CLASSES)}\n{rows}")
    time.sleep(3.5)  # Above MIN_FILE_AGE_S.


def read_batches(deployment, name):
    """Return the (image number, targets) pairs of each "trained" or "validated" batch, without warm-ups."""
    batches = map(json.loads, deployment.read_file(name).splitlines())
    return [pairs for batch in batches if (pairs := [(n, targets) for n, targets in batch if n >= 100])]


def count_wrong_targets(batches, labels_by_number):
    pairs = [pair for batch in batches for pair in batch]
    wrong_count = sum(targets != labels_by_number[number] for number, targets in pairs)
    print(f"{wrong_count} of {len(pairs)} samples have other targets than labels.csv")
    return wrong_count


def resume_until(deployment, step):
    deployment.check_command("run", "resume", "--pause-at", step)
    if not wait_until(lambda: f"paused, step {step} " in deployment.check_command("status"), 45):
        raise RuntimeError(deployment.check_command("status"))


def finish_run(deployment):
    """Return whether the run has finished."""
    deployment.check_command("run", "resume")
    if is_finished := wait_until(lambda: ": finished" in deployment.check_command("status"), 45, 2):
        deployment.check_command("run", "wait")
    status = deployment.check_command("status")
    print(
        *(line for line in status.splitlines() if line.startswith(("Run ", "Blocked", "Dropped", "  a ", "  a: the"))), sep="\n"
    )
    return is_finished


CLASSES = ["Mass"]
SETTINGS = "batch_size = 20\nepochs = 3"
TASK_SOURCE = (
    f"CLASSES = {CLASSES}"
    + """
import torch
from torch import nn
from torch.utils.data import ConcatDataset, Dataset, Subset, random_split

import gpsl
from gpsl.data import ImageDataset


class NumberPassingLinear(nn.Linear):
    # Passes on the bits of the image's number, which the server records.
    def forward(self, inputs):
        return torch.cat([inputs[:, :12], super().forward(inputs)], 1)


def record_batch(name, outputs, labels):
    numbers = (outputs[:, 2:12].detach().round() * 2 ** torch.arange(10)).sum(1)
    with open(name, "a") as file:
        print(list(map(list, zip(numbers.int().tolist(), labels.int().tolist()))), file=file)


def load_images(client, dataset_type=ImageDataset, transform=None):
    return dataset_type(client.data_dir, CLASSES, image_size=16, transform=transform)


def split_randomly(dataset):
    return random_split(dataset, [0.8, 0.2], torch.Generator().manual_seed(0))


class BaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), NumberPassingLinear(256, 8))

    def build_server_model(self):
        return NumberPassingLinear(20, len(CLASSES))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        if outputs.requires_grad:
            record_batch("trained", outputs, labels)
        return nn.functional.mse_loss(outputs[:, 12:], labels)

    def compute_metrics(self, outputs, labels):
        record_batch("validated", outputs, labels)
        return {"prevalence": float(labels.mean())}


import numpy as np

WEIGHTS = np.zeros(0)


class CaseTask(BaseTask):
    def load_dataset(self, client):
        images = load_images(client)
        WEIGHTS.resize(len(images), refcheck=not IS_CONTROL)
        return images
"""
)


def run_case(is_control):
    with Deployment(SETTINGS, "a", f"IS_CONTROL = {is_control}\n{TASK_SOURCE}") as deployment:
        write_images(deployment, range(100, 312))
        labels = {number: [number % 2] for number in range(101, 311)}
        write_labels(deployment, labels)
        deployment.write_file("data/a/gain.txt", "1")
        deployment.start_all()
        deployment.start_run("--pause-at", 1)
        wait_until(lambda: "paused, step 1 " in deployment.check_command("status"), 25)
        write_labels(deployment, labels | {311: [1]})
        is_finished = finish_run(deployment)
        print(*[line for line in deployment.read_file("a.log").splitlines() if "Error" in line][-2:], sep="\n")
        sample_count = sum(map(len, read_batches(deployment, "trained")))
        print(f"{sample_count} samples were trained")
        return int(not is_finished or sample_count < 500)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
