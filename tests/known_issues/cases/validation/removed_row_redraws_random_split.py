"""A removed row redraws a `random_split`, and the final evaluation then skips most validation samples.

The load reads every sample, and calls a seeded `random_split`. The clinic removes one row within the epoch.
Expected: 99 or 100 validated samples. Observed: 28, and none of them has trained. The redrawn split also
withdraws 65 training samples, on record.

The probable cause: the last step borrows a sample, so the next epoch loads the present rows, and the Task stores
the validation side of that other split. `--control` removes no row.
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
import csv

import torch
from torch import nn
from torch.utils.data import Subset, random_split

import gpsl
from gpsl.data import ImageDataset


class NumberedImages(ImageDataset):
    # The second target is the image's number, which the server records.
    def __getitem__(self, index):
        image, labels = super().__getitem__(index)
        return image, torch.tensor([labels[0], int(self.sample_ids[index][:-4]) / 1000])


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
        dataset = NumberedImages(client.data_dir, ["Mass"], image_size=16)
        dataset.input_mean = sum(dataset[index][0].mean() for index in range(len(dataset))) / len(dataset)
        training, self.validation = random_split(dataset, [0.75, 0.25], torch.Generator().manual_seed(0))
        return training
"""
NUMBERS = range(100, 500)


def write_labels(deployment, numbers, corrected_number=None):
    rows = "".join(f"{n}.png,{int((n % 3 == 0) != (n == corrected_number))}\n" for n in numbers)
    deployment.write_file("data/a/labels.csv", "path,Mass\n" + rows)


def read_numbers(deployment, relative_path):
    return set(map(int, deployment.read_file(relative_path).split())) & set(NUMBERS)


def print_status(deployment):
    lines = deployment.check_command("status").splitlines()
    print(*(line for line in lines if line.startswith(("Run ", "Dropped", "  a: ", "Eval"))), sep="\n", flush=True)


def run_case(is_control):
    with Deployment("batch_size = 20\nepochs = 1", "a", TASK_SOURCE) as deployment:
        write_images(deployment.directory / "data/a", NUMBERS)
        write_labels(deployment, NUMBERS)
        deployment.start_all()
        deployment.start_run("--pause-at", 2, "--wait")
        write_labels(deployment, [n for n in NUMBERS if is_control or n != 150], 200)
        time.sleep(30)  # The client observes the change within this time.
        deployment.write_file("validated-numbers", "")  # The first step repeats its batch without gradients.
        deployment.check_command("run", "resume")
        if not wait_until(lambda: ": finished" in deployment.check_command("status"), 20):
            print_status(deployment)
            for _ in range(30):
                if ": finished" in deployment.check_command("status"):
                    break
                deployment.run_command("run", "accept-loss")
        deployment.run_command("run", "wait")
        trained, validated = (read_numbers(deployment, f"{name}-numbers") for name in ("trained", "validated"))
        print(f"{len(trained)} of 300 samples trained, {len(validated)} of 100 validated, {len(trained & validated)} both")
        print_status(deployment)
        return int(len(trained) < 299 or len(validated) < 99 or bool(trained & validated)) if trained else 2


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
