"""A connected client's periodic recheck skips its newest uploads, so a deleted file trains for up to two intervals.

Promise R12 (a connected client compares its untrained uploads in every interval; the manual says "Allow one interval").

The client layers are frozen, with `max_prefetch_bytes`, and `departure_timeout_s` = 40 sets the interval (by default
5 minutes). Just after a recheck, client a uploads its rows of epoch 1, and one of its files is then deleted. Client b is
suspended, so that epoch 1 trains only 1.15 intervals after the deletion.
Expected: the recheck in between withdraws the row, and the sample is dropped on record.
Observed: the deleted sample trains, although client a has been connected throughout. With `--control`, client a
restarts after the deletion, and the recheck of its new session withdraws the row.

Cause: `Rechecker.add_chunk` gives an uploaded chunk the index of the next round (client/prefetch/recheck.py:61), and
that round checks only lower indices (line 115). So the first comparison comes one to two intervals after the upload.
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

from safetensors.numpy import load_file


class Deployment(contextlib.ExitStack):
    """A cluster of `gpsl` processes on loopback. Replicas are named r0, r1 and so on."""

    def __init__(self, settings, client_names, task_source, replica_count=1):
        super().__init__()
        self.processes, self.client_names = {}, list(client_names)
        self.replica_names = [f"r{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes))
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        replica_tables = "".join(
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.reserve_port()}\npeer_port = {self.reserve_port()}\n'
            for _ in self.replica_names
        )
        (self.directory / "clients.csv").write_text("\n".join(["name", *self.client_names]))
        (self.directory / "cluster.toml").write_text(f'[training]\ntask = "case_task:CaseTask"\n{settings}\n{replica_tables}')
        for name in [*self.replica_names, *self.client_names]:
            (self.directory / name).mkdir()
        self.write_task(task_source)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def reserve_port(self):
        reservation = self.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return reservation.getsockname()[1]

    def write_task(self, source):
        for host in [".", *self.replica_names, *self.client_names]:
            (self.directory / host / "case_task.py").write_text(source)

    def run_command(self, *arguments, timeout_s=200):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self, *keys):
        """Return the value at `keys` in `gpsl status --json`, or None if it has none."""
        value = json.loads(self.run_command("status", "--json").stdout or "{}")
        for key in keys:
            value = (value or {}).get(key)
        return value

    def start_processes(self, *names, options=()):
        for name in names:
            if name in self.replica_names:
                arguments = ["coordinator", "--bundle", f"../bundles/replicas/{name[1:]}"]
                arguments += ["--listen-host", "127.0.0.1", "--gateways", "1"]
            else:
                arguments = ["client", "--bundle", f"../bundles/clients/{name}", "--data-dir", self.directory / name]
            command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
            with (self.directory / f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    [*command, *options],
                    cwd=self.directory / name,
                    env=self.environment,
                    stdout=log_file,
                    stderr=log_file,
                    start_new_session=True,
                )

    def stop_processes(self, *names):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.terminate()
        for process in processes:
            try:
                process.wait(20)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def export_weights(self):
        self.check_command("export", "--prefixed", "--output", "export.safetensors")
        return load_file(self.directory / "export.safetensors")


def wait_until(condition, timeout_s):
    """Return whether `condition` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise RuntimeError(f"not within {timeout_s} s: {description}")


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


class FileDataset(torch.utils.data.Dataset):
    \"\"\"Each file that `list.txt` names holds the number of its sample.\"\"\"

    stores_samples = False

    def __init__(self, directory):
        self.directory, self.sample_ids = directory, (directory / "list.txt").read_text().split()

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        number = int((self.directory / self.sample_ids[index]).read_text())
        return torch.full((4,), float(number)), number % 2


class Recorder(nn.Module):
    \"\"\"Stores the number of each trained sample in a buffer, so that an export has the committed batches.\"\"\"

    def __init__(self, step_duration_s):
        super().__init__()
        self.linear, self.step_duration_s = nn.Linear(4, 2), step_duration_s
        self.register_buffer("step", torch.zeros((), dtype=torch.int64))
        self.register_buffer("batches", torch.zeros(400, 16))

    def forward(self, activations):
        if self.training and len(activations) == 16:
            self.batches[int(self.step)] = activations[:, 0].detach()
            self.step += 1
            time.sleep(self.step_duration_s)
        return self.linear(activations / 1000)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        layer = nn.Linear(4, 4, bias=False).requires_grad_(False)
        layer.weight.copy_(torch.eye(4))
        return layer

    def build_server_model(self):
        return Recorder(self.config.get("step_duration_s", 0))

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return FileDataset(client.data_dir)
"""


def get_sample_path(deployment, number):
    """Client a has the numbers from 1000, client b those from 2000, and so on."""
    return deployment.directory / deployment.client_names[number // 1000 - 1] / f"image-{number}.png"


def write_samples(deployment, sample_count):
    for index, name in enumerate(deployment.client_names, 1):
        numbers = range(1000 * index, 1000 * index + sample_count)
        for number in numbers:
            get_sample_path(deployment, number).write_text(str(number))
        (deployment.directory / name / "list.txt").write_text("\n".join(f"image-{n}.png" for n in numbers))


def list_trained_numbers(deployment):
    """Return an array with the sample numbers of each committed step."""
    weights = deployment.export_weights()
    return weights["server.batches"][: int(weights["server.step"])].astype(int)


INTERVAL_S, EPOCH_STEPS, DELETED_NUMBER = 40, 25, 1050


def run_case(is_control):
    settings = (
        "batch_size = 16\nepochs = 2\nwindow_steps = 5\nmax_prefetch_bytes = 100_000_000\n"
        f"[cluster]\nreplicas = 1\ndeparture_timeout_s = {INTERVAL_S}"
    )
    with Deployment(settings, "ab", TASK_SOURCE) as deployment:

        def count_progress_bytes():
            """The client records the leader's report that starts each recheck."""
            return sum(path.stat().st_size for path in (deployment.directory / "a/state").rglob("progress-*"))

        write_samples(deployment, 200)
        deployment.start_processes("r0", *"ab")
        # The pending pause limits the uploads to epoch 0.
        deployment.check_command("run", "start", "cluster.toml", "--pause-at", 20, "--wait", "--timeout", 90)
        time.sleep(1)
        byte_count = count_progress_bytes()
        require_condition(lambda: count_progress_bytes() > byte_count, INTERVAL_S + 10, "client a rechecks")
        deployment.processes["b"].send_signal(signal.SIGSTOP)
        deployment.callback(deployment.processes["b"].send_signal, signal.SIGCONT)
        deployment.check_command("run", "resume")

        def has_uploaded_last_epoch():
            status = deployment.get_status()
            is_waiting = status["run"]["committed_steps"] == EPOCH_STEPS and status["leader"]["awaited_count"] == 1
            return is_waiting and deployment.read_log("a").count("reported 200") >= 3

        require_condition(has_uploaded_last_epoch, 25, "client a uploads epoch 1")
        get_sample_path(deployment, DELETED_NUMBER).unlink()
        deleted_at = time.monotonic()
        if is_control:
            deployment.stop_processes("a")
            deployment.start_processes("a")
        wait_until(lambda: "withdrawing" in deployment.read_log("a"), 1.15 * INTERVAL_S)
        time.sleep(1)  # A withdrawal commits.
        delay_s = time.monotonic() - deleted_at
        deployment.processes["b"].send_signal(signal.SIGCONT)
        deployment.check_command("run", "wait", "--timeout", 60)
        is_trained = DELETED_NUMBER in list_trained_numbers(deployment)[EPOCH_STEPS:]
        print(f"epoch 1 began {delay_s:.0f} s after the deletion, with an interval of {INTERVAL_S} s")
        print(f"the deleted sample has trained: {is_trained}; {deployment.get_status('run', 'dropped_samples')} dropped")
        return int(is_trained)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
