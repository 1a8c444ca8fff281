"""Unrelated corrupt files keep an ended burst accepted for ever, so an outage of 15 s drops healthy samples without a retry.

Promise: S12.

30 adjacent samples of client a are missing at first. The operator accepts that, and they return at step 10. Epochs 1 to 5
train on them. In epoch 6 they are missing for 15 s. 15 isolated samples are always unreadable, unless `--control` is given.

Expected: the second outage is retried, and drops nothing.
Observed: its samples are dropped at once.

Cause: `_count_previous_drops` (src/gpsl/replica/coordinator/membership/sample_reports.py) counts all of the client's
dropped samples, and not only those in the burst's ranges.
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


def wait_until(condition, timeout_s, interval_s=1):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return bool(is_true)


def require_condition(condition, timeout_s, description, interval_s=1):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s: {description}")


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


class Samples(torch.utils.data.Dataset):
    def __init__(self, directory):
        self.missing_path = directory / "missing"
        self.sample_ids = [f"s{index:05}" for index in range(1000)]

    def __len__(self):
        return 1000

    def __getitem__(self, index):
        if self.missing_path.exists() and str(index) in self.missing_path.read_text().split():
            raise FileNotFoundError(index)
        inputs = torch.randn(8, generator=torch.Generator().manual_seed(index))
        return inputs, int(inputs[0] > 0)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.05)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return Samples(client.data_dir)
"""


def set_missing_samples(deployment, indices):
    deployment.write_file("data/a/missing", " ".join(map(str, indices)))


def get_step_count(deployment):
    return deployment.get_status("run").get("committed_steps", 0)


def accept_losses_until(deployment, step):
    """Run `gpsl run accept-loss` until `step` has committed. Return how often it accepted a loss."""
    outputs = []

    def accept_loss():
        if get_step_count(deployment) >= step:
            return True
        if (result := deployment.run_command("run", "accept-loss")).returncode == 0:
            outputs.append(" ".join(result.stdout.split()))
            print(outputs[-1], flush=True)
        return False

    require_condition(accept_loss, 200, f"step {step}", interval_s=2)
    return len(outputs)


def run_case(is_control):
    corrupt_indices, directory_indices = ([] if is_control else list(range(300, 900, 40))), range(100, 130)
    with Deployment("batch_size = 64\nepochs = 7", "ab", TASK_SOURCE) as deployment:
        set_missing_samples(deployment, [*corrupt_indices, *directory_indices])
        deployment.start_all()
        deployment.start_run("--pause-at", 10)
        accept_losses_until(deployment, 10)
        set_missing_samples(deployment, corrupt_indices)
        deployment.check_command("run", "resume", "--pause-at", 190)  # In epoch index 6.
        deployment.check_command("run", "wait", "--step", 190)
        previous_count = deployment.get_status("run")["dropped_samples"]
        set_missing_samples(deployment, [*corrupt_indices, *directory_indices])
        deployment.check_command("run", "resume")
        time.sleep(15)  # departure_timeout_s is 300.
        set_missing_samples(deployment, corrupt_indices)
        print(deployment.check_command("run", "wait").strip())
        dropped_count = deployment.get_status("run")["dropped_samples"] - previous_count
        print(f"the second outage, of 15 s, has dropped {dropped_count} samples")
        return int(dropped_count > len(corrupt_indices))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
