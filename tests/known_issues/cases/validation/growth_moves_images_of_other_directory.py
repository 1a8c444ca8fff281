"""New images in one directory move the images of another, unchanged directory between training and validation.

Promise: `split_dataset` keeps each sample's side when the data grows. A regression of 2bffc35d: 0.5.0 exits 0. The README
lists this only for parts other than `ImageDataset`s.

The Task concatenates north/images and south/images, which are outside --data-dir and both have 0.png, 1.png and so on.
North grows from 100 to 300 images. Observed: 28 of south's 52 validation images train in the next epoch.
`--control` has both directories within --data-dir.

Cause: `_get_directory_prefix` (src/gpsl/model/dataset_split.py:104) gives both parts the prefix "images/", so the key
of an image in south has an occurrence number (line 93), which changes once north has that file name.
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


def write_images(directory, image_numbers):
    """Write `NUMBER.png` with random pixels, which differ for each number."""
    directory.mkdir(parents=True, exist_ok=True)
    for number in image_numbers:
        pixels = np.random.default_rng(number).integers(0, 256, (16, 16), np.uint8)
        Image.fromarray(pixels).save(directory / f"{number}.png")


TASK_SOURCE = """
import torch
from torch import nn
from torch.utils.data import ConcatDataset

import gpsl
from gpsl.data import ImageDataset


class NumberedImages(ImageDataset):
    # The second target is the image's number, which the server records.
    def get_number(self, index):
        return int(self.sample_ids[index][:-4]) + 1000 * (self.directory.parent.name == "south")

    def __getitem__(self, index):
        image, labels = super().__getitem__(index)
        return image, torch.tensor([labels[0], self.get_number(index) / 1000])


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 8), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        with open("trained-numbers" if outputs.requires_grad else "validated-numbers", "a") as file:
            print(*(labels[:, 1] * 1000).round().int().tolist(), file=file)
        return nn.functional.mse_loss(outputs, labels)

    def compute_metrics(self, outputs, labels):
        return {"error": float((outputs - labels).abs().mean())}

    def load_validation_dataset(self, client):
        return self.validation

    def load_dataset(self, client):
        root = client.data_dir.parent.parent / "ARCHIVE"
        parts = [NumberedImages(root / site / "images", ["Mass"], image_size=16) for site in ("north", "south")]
        training, self.validation = gpsl.split_dataset(ConcatDataset(parts), 0.2)
        rows = [row - len(parts[0]) for row in self.validation.indices if row >= len(parts[0])]
        with open(f"south-validation-{client.epoch}", "w") as file:
            print(*map(parts[1].get_number, rows), file=file)
        return training
"""


def export_site(deployment, relative_path, numbers, seed):
    (directory := deployment.directory / relative_path).mkdir(parents=True, exist_ok=True)
    for number in numbers:
        if not (path := directory / f"{number}.png").exists():
            Image.fromarray(np.random.default_rng([seed, number]).integers(0, 256, (16, 16), np.uint8)).save(path)
    deployment.write_file(f"{relative_path}/labels.csv", "path,Mass\n" + "".join(f"{n}.png,{n % 2}\n" for n in numbers))


def read_south_numbers(deployment, relative_path):
    return {number for number in map(int, deployment.read_file(relative_path).split()) if number >= 1000}


def run_case(is_control):
    archive = "data/a/archive" if is_control else "archive"
    with Deployment("batch_size = 20\nepochs = 2", "a", TASK_SOURCE.replace("ARCHIVE", archive)) as deployment:
        export_site(deployment, f"{archive}/north/images", range(100), seed=0)
        export_site(deployment, f"{archive}/south/images", range(300), seed=1)
        deployment.start_all()
        deployment.start_run("--pause-at", 2, "--wait")
        export_site(deployment, f"{archive}/north/images", range(300), seed=0)
        time.sleep(4)  # Above MIN_FILE_AGE_S.
        deployment.write_file("validated-numbers", "")  # The first step repeats its batch without gradients.
        deployment.check_command("run", "resume")
        deployment.check_command("run", "wait")
        first, second, trained, validated = (
            read_south_numbers(deployment, name)
            for name in ("south-validation-0", "south-validation-1", "trained-numbers", "validated-numbers")
        )
        print(f"south is unchanged; {len(first - second)} of its {len(first)} validation images left that side")
        print(f"{len(first & trained)} of them trained; the evaluations had {len(validated)} of its images")
        print(*(line for line in deployment.read_file("a.log").splitlines() if '"warning"' in line), sep="\n")
        return int(first != second) if first and second else 2


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
