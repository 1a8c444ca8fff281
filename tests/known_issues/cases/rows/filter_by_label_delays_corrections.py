"""If the Task filters its rows by label, and a correction excludes a sample, the epoch keeps all its obsolete labels.

Promise R12 (a corrected label is used). The Task selects the rows with known labels. At step 2 the clinic corrects every
"Mass" label from 1 to 0, and one to -1. With `--control` it corrects that one to 0 too.
Expected: no later target of 1. Observed: all later targets are 1, and the client logs a warning.

Cause: `OpenEpochs._load_corrected_labels` keeps the former dataset if the new one lacks a sample of the epoch.
"""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from PIL import Image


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
        reservation.bind(("127.0.0.1", 0))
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

    def kill_process(self, name):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def write_images(directory, image_numbers):
    """Write `NUMBER.png` with random pixels, which differ for each number."""
    directory.mkdir(parents=True, exist_ok=True)
    for number in image_numbers:
        pixels = np.random.default_rng(number).integers(0, 256, (16, 16), np.uint8)
        Image.fromarray(pixels).save(directory / f"{number}.png")


TASK_TEMPLATE = """
import torch
from torch import nn
from torch.utils.data import Subset

import gpsl
from gpsl.data import ImageDataset

CLASS_NAMES = ["Mass", "Effusion"]


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 8), nn.ReLU()).requires_grad_(not self.config.get("is_frozen"))

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        with open("trained-labels" if outputs.requires_grad else "validated-labels", "a") as file:
            print(*labels[:, 0].int().tolist(), file=file)
        return nn.functional.binary_cross_entropy_with_logits(outputs, labels)
"""


def format_rows(image_numbers, get_mass_label=lambda number: 1):
    return "".join(f"{number}.png,{get_mass_label(number)},{number % 2}\n" for number in image_numbers)


def write_labels(deployment, relative_path, *arguments):
    deployment.write_file(relative_path, "path,Mass,Effusion\n" + format_rows(*arguments))


SUBSET_SOURCE = """
    def load_dataset(self, client):
        dataset = ImageDataset(client.data_dir, CLASS_NAMES, image_size=16)
        return Subset(dataset, (dataset.labels >= 0).all(1).nonzero()[:, 0].tolist())
"""
IMAGE_NUMBERS = range(300)


def run_case(is_control):
    with Deployment("batch_size = 20", "a", TASK_TEMPLATE + SUBSET_SOURCE) as deployment:
        write_images(deployment.directory / "data/a", IMAGE_NUMBERS)
        write_labels(deployment, "data/a/labels.csv", IMAGE_NUMBERS)
        deployment.start_all()
        deployment.start_run("--pause-at", 2, "--wait")
        write_labels(deployment, "data/a/labels.csv", IMAGE_NUMBERS, lambda n: 0 if n or is_control else -1)
        time.sleep(35)  # The promise is a time limit.
        deployment.write_file("trained-labels", "")
        deployment.check_command("run", "resume")
        deployment.check_command("run", "wait", "--timeout", 60)
        labels = deployment.read_file("trained-labels").split()
        print(f"{labels.count('1')} of {len(labels)} later targets are obsolete")
        return int("1" in labels) if labels else 2


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
