"""A client that joins a new run while its clinic's export is writing `labels.csv` trains on half of its images, and
records no loss.

Promises: B8 (every sample of a present client is used once) and B11 (a loss is never silent).
docs/reference/image-data.md admits that "a half-written file looks like removed rows".

An export writes the 400 rows of `labels.csv` in place, 10 a second, and the client joins the run after row 200. It
completes right after the client's first `load_dataset` call. With `--control` it completes before the client starts.

Expected: the epoch has all 400 images, or the missing ones count as dropped.
Observed: the run finishes with little over 10 of 20 steps and no dropped sample. No log has a warning.
(Later in a run, the drop guard counts a shorter list, and a burst of missing rows makes the client read the file
again.)

Cause: `read_csv_rows` (src/gpsl/data/csv_table.py:51) accepts a file that is open for writing and was modified 0.1 s
ago, and the first report has no earlier count for the drop guard to compare (src/gpsl/client/datasets/inventory.py:65).
"""

import contextlib
import json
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

    def start_run(self, *options):
        return self.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 150, *options)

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


def write_images(directory, image_numbers):
    """Write `NUMBER.png` with random pixels, which differ for each number."""
    directory.mkdir(parents=True, exist_ok=True)
    for number in image_numbers:
        pixels = np.random.default_rng(number).integers(0, 256, (16, 16), np.uint8)
        Image.fromarray(pixels).save(directory / f"{number}.png")


TASK_SOURCE = """
import torch
from torch import nn

import gpsl
from gpsl.data import ImageDataset, compute_masked_bce_loss


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Sequential(nn.Flatten(), nn.Linear(256, 8), nn.ReLU())

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        if len(labels) == 20:
            with open("trained-labels", "a") as file:
                print(*labels[:, 0].int().tolist(), file=file)
        return compute_masked_bce_loss(outputs, labels)

    def load_dataset(self, client):
        return ImageDataset(client.data_dir, ["Mass", "Effusion"], image_size=16)
"""
TASK_SOURCE = TASK_SOURCE.replace(
    '        return ImageDataset(client.data_dir, ["Mass", "Effusion"], image_size=16)',
    """        try:
            return ImageDataset(client.data_dir, ["Mass", "Effusion"], image_size=16)
        finally:
            (client.data_dir.parent / "loaded").touch()""",
)
IMAGE_COUNT, BATCH_SIZE, ROW_INTERVAL_S = 400, 20, 0.1


def run_case(is_control):
    with Deployment(f"batch_size = {BATCH_SIZE}", "a", TASK_SOURCE) as deployment:
        write_images(deployment.directory / "data/a", range(IMAGE_COUNT))
        deployment.start_process("0")
        deployment.start_run()
        marker_path = deployment.directory / "data/loaded"
        first_row_count = IMAGE_COUNT if is_control else IMAGE_COUNT // 2
        with (deployment.directory / "data/a/labels.csv").open("w", buffering=1) as labels_file:
            labels_file.write("path,Mass,Effusion\n")
            for number in range(IMAGE_COUNT):
                labels_file.write(f"{number}.png,{number % 2},{number // 2 % 2}\n")
                if number + 1 == first_row_count:
                    deployment.start_process("a")
                    require_condition(lambda: "started" in deployment.read_file("a.log"), 90, "the client's start", 0.01)
                elif number >= first_row_count and not marker_path.exists():
                    time.sleep(ROW_INTERVAL_S)
        deployment.check_command("run", "wait", "--timeout", 90)
        run = deployment.get_status("run")
        print(f"{run['committed_steps']} of {IMAGE_COUNT // BATCH_SIZE} steps, {run['dropped_samples']} dropped samples")
        return int(run["committed_steps"] * BATCH_SIZE + run["dropped_samples"] < IMAGE_COUNT)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
