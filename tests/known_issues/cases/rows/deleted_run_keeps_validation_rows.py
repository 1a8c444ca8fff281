"""The stored validation rows of a deleted run stay on the replica's disk until another run starts.

Promises R7 (every replica deletes a client's rows when the run ends), P3 and R15.

The client layers are frozen, with `max_prefetch_bytes`. Client a has uploaded its validation rows. Client b is offline,
so the final evaluation waits for it. The operator stops the run, and deletes it, which cancels that evaluation.
Expected: the row store is empty, because nothing can read the rows any more.
Observed: client a's validation activations and labels stay in it, and their key stays in the replica's memory.
With `--control`, client b comes online before the deletion, so the evaluation completes, and the store is empty.

Cause: `find_allocation` keeps a validation stream until the last step has an evaluation, and ignores `run.is_deleted`
(replica/coordinator/prefetch/streams.py:61), as does `_needs_copy` (copier.py:280). A deleted run is never evaluated.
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


VALIDATION_SOURCE = """
    def load_validation_dataset(self, client):
        dataset = torch.utils.data.TensorDataset(torch.arange(20000.0).reshape(-1, 4), torch.arange(5000) % 2)
        dataset.sample_ids = [f"held-out-{index}.png" for index in range(5000)]
        return dataset
"""


def run_case(is_control):
    settings = "batch_size = 16\nepochs = 2\nwindow_steps = 8\nmax_prefetch_bytes = 100_000_000\n[cluster]\nreplicas = 1"
    with Deployment(settings, "ab", TASK_SOURCE + VALIDATION_SOURCE) as deployment:

        def list_row_files():
            return [path.name for path in (deployment.directory / "r0/state/prefetch").glob("gpsl-rows-*")]

        write_samples(deployment, 200)
        deployment.start_processes("r0", "b")
        # A pending pause keeps client b from uploading a whole epoch, and so its validation rows.
        deployment.check_command("run", "start", "cluster.toml", "--pause-at", 1, "--timeout", 90)
        deployment.start_processes("a")
        deployment.check_command("run", "wait", "--step", 1, "--timeout", 60)
        deployment.stop_processes("b")
        deployment.check_command("run", "resume")
        require_condition(lambda: deployment.read_log("a").count("reported 200") >= 3, 60, "client a uploads")
        time.sleep(3)  # Its validation rows follow.
        deployment.check_command("run", "stop")
        if is_control:
            deployment.start_processes("b")
            require_condition(lambda: deployment.get_status("run", "evaluation"), 60, "the evaluation completes")
        elif not (deployment.get_status("leader", "is_evaluating") and list_row_files()):
            raise RuntimeError("no evaluation waits with stored rows")
        deployment.check_command("run", "delete", deployment.get_status("run", "run_id"))

        is_empty = wait_until(lambda: not list_row_files(), 30)
        phases = [run["phase"] for run in json.loads(deployment.check_command("run", "list", "--all", "--json"))]
        print(f"phases {phases}; row files after the deletion: {list_row_files()}")
        return int(not is_empty)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
