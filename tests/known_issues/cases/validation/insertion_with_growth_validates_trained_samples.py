"""An insertion before a part with equal ids that has also grown makes the evaluation include trained samples.

Promise: V3.
With `--control`, the new part is appended.

Expected: no trained sample is validated. Observed: 14 are.

Cause: a key is the hash of an id plus the index of its part, so a shifted sample inherits the admission of an equal id.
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
        options = {"stdin": subprocess.DEVNULL, "capture_output": True, "text": True, "timeout": 90}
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
import os
import random
import time
from functools import reduce

import numpy as np
import torch
from torch import nn
from torch.utils.data import ConcatDataset, Dataset, Subset

import gpsl


class Samples(Dataset):
    def __init__(self, numbers, layout):
        self.numbers, self.layout, self.generator = numbers, layout, np.random.default_rng()
        self.sample_ids = [f"s{number % 1000 if layout.get('equal_ids') else number}" for number in numbers]
        if layout.get("groups"):
            self.sample_groups = self.sample_ids

    def __len__(self):
        return len(self.numbers)

    def __getitem__(self, index):
        number = self.numbers[index]
        if self.layout.get("exclude") and number % 10 == 3:
            time.sleep(self.layout["exclude"])  # A file in offline storage.
        inputs = torch.sin(torch.arange(8.0) * (number % self.layout.get("input_count", 10**9) + 0.5))
        if self.layout.get("augment"):
            inputs = inputs + 0.01 * (torch.randn(8) + random.random() + float(self.generator.random()))
        return inputs, torch.tensor([float(number)])


def list_numbers(dataset):
    if isinstance(dataset, Subset):
        numbers = list_numbers(dataset.dataset)
        return [numbers[index] for index in dataset.indices]
    if isinstance(dataset, ConcatDataset):
        return [number for part in dataset.datasets for number in list_numbers(part)]
    return dataset.numbers


def load_side(client, side):
    layout = json.loads((client.data_dir / "layout.json").read_text())
    parts = [Samples(numbers, layout) for numbers in layout["parts"]]
    concatenate = (lambda parts: reduce(operator.add, parts)) if layout.get("add") else ConcatDataset
    dataset = concatenate(parts)
    if "exclude" in layout:
        dataset = Subset(dataset, [row for row, number in enumerate(list_numbers(dataset)) if number % 10 != 3])
    dataset = gpsl.split_dataset(dataset, 0.2)[side]
    if layout.get("oversample") and not side:
        rare_rows = [row for row, number in enumerate(list_numbers(dataset)) if number % 5 == 0]
        dataset = ConcatDataset([dataset, Subset(dataset, rare_rows)])
    (client.data_dir / f"side{side}.json").write_text(json.dumps(list_numbers(dataset)))
    return dataset


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Linear(8, 4), nn.ReLU())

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


def create_part(index, row_count=100):
    return list(range(1000 * index, 1000 * index + row_count))


def write_layout(deployment, parts, options):
    deployment.write_file("data/a/layout.json", json.dumps({"parts": parts, **options}))
    deployment.write_file("validated.json", "[]")


def count_errors(deployment, trained):
    """Return the counts of validated trained samples and of skipped untrained ones."""
    validation = set(json.loads(deployment.read_file("data/a/side1.json")))
    validated = set(json.loads(deployment.read_file("validated.json")))
    counts = len(validated & trained), len(validation - trained - validated)
    print(f"{len(validated)} of {len(validation)} validated: {counts[0]} trained, {counts[1]} untrained skipped", flush=True)
    return counts


def train_layouts(layouts, **options):
    """Train one epoch on each list of parts. Return `count_errors` of the last evaluation."""
    with Deployment("batch_size = 10\nepochs = 1\n[cluster]\nmax_drop_fraction = 0.9", "a", TASK_SOURCE) as deployment:
        trained = set()
        for epoch, parts in enumerate(layouts):
            write_layout(deployment, parts, options)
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
    layouts = [[create_part(1, 60)], [create_part(0, 60), create_part(1, 900)][:: -1 if is_control else 1]]
    return int(train_layouts(layouts, equal_ids=True)[0] > 0)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
