"""Growth from a bare dataset `a` to `a + b` redraws the split of `a`, and most of its validation samples are lost.

Promises: V2 ("stable as data grows") and V4. The Task splits `reduce(operator.add, parts)`. With `--control`, it splits
`ConcatDataset(parts)`. With `--arrays`, the parts are no `ImageDataset`s.

Expected: no sample changes sides, and all validation samples are validated. Observed: most or all are skipped.

Cause: `_find_stable_ids` (the module of `split_dataset`) adds a prefix only within a `ConcatDataset`, so the key `7.png`
becomes `0/images1/7.png`. 0.5.0 does the same.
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


TASK_SOURCE = """
import json
import operator
from functools import reduce

import torch
from torch import nn
from torch.utils.data import ConcatDataset, Dataset, Subset

import gpsl
from gpsl.data import ImageDataset


class Arrays(Dataset):
    def __init__(self, index):
        self.numbers = list(range(1000 * index, 1000 * index + 200))
        self.sample_ids = [f"{row}.npy" for row in range(200)]

    def __len__(self):
        return len(self.numbers)

    def __getitem__(self, row):
        return torch.sin(torch.arange(256.0) * (self.numbers[row] + 0.5)), torch.tensor([float(self.numbers[row])])


class Images(ImageDataset):
    def __init__(self, directory, index):
        super().__init__(directory, ["Mass"], image_size=16)
        self.numbers = [1000 * index + int(name.removesuffix(".png")) for name in self.sample_ids]

    def __getitem__(self, row):
        return super().__getitem__(row)[0].flatten(), torch.tensor([float(self.numbers[row])])


def list_numbers(dataset):
    if isinstance(dataset, Subset):
        numbers = list_numbers(dataset.dataset)
        return [numbers[index] for index in dataset.indices]
    if isinstance(dataset, ConcatDataset):
        return [number for part in dataset.datasets for number in list_numbers(part)]
    return dataset.numbers


def load_side(client, side):
    layout = json.loads((client.data_dir / "layout.json").read_text())
    parts = [
        Images(client.data_dir / name, int(name[-1])) if name.startswith("images") else Arrays(int(name[-1]))
        for name in layout["parts"]
    ]
    dataset = gpsl.split_dataset(reduce(operator.add, parts) if layout.get("add") else ConcatDataset(parts), 0.2)[side]
    if layout.get("oversample") and not side:
        dataset += Subset(dataset, [row for row, number in enumerate(list_numbers(dataset)) if number % 5 == 0])
    (client.data_dir / f"side{side}.json").write_text(json.dumps(list_numbers(dataset)))
    return dataset


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(256, 4), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(4, 1)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs, labels % 2)

    def compute_metrics(self, outputs, labels):
        with open("validated.json", "w") as file:
            json.dump(labels.flatten().int().tolist(), file)
        return {}

    def load_dataset(self, client):
        return load_side(client, 0)

    def load_validation_dataset(self, client):
        return load_side(client, 1)
"""


def write_layout(deployment, part_names, options):
    """Each image directory has the files `0.png`, `1.png`, ..., with distinct pixels."""
    for name in part_names:
        if name.startswith("images") and not (directory := deployment.directory / "data/a" / name).exists():
            directory.mkdir()
            for row in range(200):
                pixels = np.random.default_rng([int(name[-1]), row]).integers(0, 256, (16, 16), np.uint8)
                Image.fromarray(pixels).save(directory / f"{row}.png")
            (directory / "labels.csv").write_text("path,Mass\n" + "".join(f"{row}.png,{row % 2}\n" for row in range(200)))
    deployment.write_file("data/a/layout.json", json.dumps({"parts": part_names, **options}))
    deployment.write_file("validated.json", "[]")


def count_errors(deployment, trained):
    """Return the counts of validated trained samples and of skipped validation samples."""
    validation = set(json.loads(deployment.read_file("data/a/side1.json")))
    validated = set(json.loads(deployment.read_file("validated.json")))
    print(
        f"{len(validated)} of {len(validation)} validated: {len(validated & trained)} trained, "
        f"{len(validation - trained - validated)} untrained skipped",
        flush=True,
    )
    return len(validated & trained), len(validation - validated)


def train_layouts(layouts, **options):
    """Train one epoch on each list of part names. Return `count_errors` of the last evaluation."""
    with Deployment("batch_size = 50\nepochs = 1", "a", TASK_SOURCE) as deployment:
        trained = set()
        for epoch, part_names in enumerate(layouts):
            write_layout(deployment, part_names, options)
            if epoch:
                deployment.check_command("run", "continue", "--epochs", epoch + 1)
                deployment.run_command("run", "wait")
            else:
                deployment.start_all()
                deployment.start_run("--wait")
            trained.update(json.loads(deployment.read_file("data/a/side0.json")))
            counts = count_errors(deployment, trained)
            if not epoch and any(counts):
                raise RuntimeError("the first evaluation is already wrong")
        return counts


def run_case(is_control):
    kind = "arrays" if "--arrays" in sys.argv else "images"
    return int(any(train_layouts([[f"{kind}1"], [f"{kind}1", f"{kind}2"]], add=not is_control)))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
