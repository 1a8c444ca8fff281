"""After a `ConcatDataset` part is inserted before parts with equal ids, trained samples are validated.

Promise: V3. Each part has the ids `0.png`, `1.png`, ... The new part is first, or last with `--control`.

Expected: samples that the insertion has moved from training to validation are skipped.
Observed: they are validated.

Cause: the keys of both `split_dataset` and `list_sample_ids` are (part index, id), so a shifted sample
inherits the admission of the sample that had its part index before.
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
import time
import torch
from torch import nn
from torch.utils.data import ConcatDataset, Dataset
import gpsl
from gpsl.data import ImageDataset


class Samples(Dataset):
    def __init__(self, numbers, sample_ids=None):
        self.numbers = list(numbers)
        self.sample_ids = sample_ids or [f"{n}.png" for n in self.numbers]

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        number = self.numbers[index]
        return torch.sin(torch.arange(256.0) * (number + 0.5)), torch.tensor([number % 2.0])


class BaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 8), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(8, 1)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.mse_loss(outputs, labels)


def load_split(client):
    parts = [Samples(map(int, path.read_text().split()), [f"{n}.png" for n in range(100)]) for path in sorted(client.data_dir.glob("*.txt"))]
    split = gpsl.split_dataset(ConcatDataset(parts), 0.2)
    (client.data_dir / "validation_count").write_text(str(len(split[1])))
    with (client.data_dir / "sides").open("a") as file:
        print([[int(split[0].dataset.datasets[i // 100].numbers[i % 100]) for i in side.indices] for side in split], file=file)
    return split


class CaseTask(BaseTask):
    def load_dataset(self, client):
        return load_split(client)[0]

    def load_validation_dataset(self, client):
        return load_split(client)[1]
"""


def get_validated_count(deployment):
    result = deployment.run_command("run", "metrics", "--json")
    count = sum(client["sample_count"] for client in json.loads(result.stdout or "{}").get("clients", []))
    print(f"{count} validated samples", result.stderr.strip()[-300:], flush=True)
    return count


def write_export(deployment, name, first_number):
    deployment.write_file(f"data/a/{name}.txt", " ".join(map(str, range(first_number, first_number + 100))))


def run_case(is_control):
    with Deployment("batch_size = 100\nepochs = 1", "a", TASK_SOURCE) as deployment:
        write_export(deployment, "b", 1000)
        write_export(deployment, "c", 2000)
        deployment.start_all()
        deployment.start_run("--wait")
        assert get_validated_count(deployment) == int(deployment.read_file("data/a/validation_count"))
        write_export(deployment, "d" if is_control else "a", 3000)
        deployment.check_command("run", "continue", "--epochs", 2)
        deployment.run_command("run", "wait")
        expected_count = int(deployment.read_file("data/a/validation_count"))
        print(f"{expected_count} validation samples")
        sides = [json.loads(line) for line in deployment.read_file("data/a/sides").splitlines()]
        untrained_count = len(set(sides[-1][1]) - set(sides[0][0]))
        print(f"{untrained_count} validation samples are untrained")
        return int(get_validated_count(deployment) > untrained_count)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
