"""A client without ids begins its inventory again after each restart, so a run never starts if its shifts are shorter.

Promises: R1 (no client needs to be online at a particular time) and R4 (a report is needed "at any time").

The client has 1,000 training samples without ids, of 10 ms each, and a validation set. So it hashes every input before
its report. It is stopped in each of 4 shifts once it has loaded 600 samples, as a host that is switched off each
morning.
With `--control` the datasets have ids.

Expected: the client reports by the fourth shift, after 2.4 times the necessary loads.
Observed: each shift hashes the same first samples, and the run stays in the phase `starting`. No problem is shown.

Cause: `InventoryTaker.take_inventory` (src/gpsl/client/datasets/inventory.py:95) lists the split in one pass, and the
hashes of `_list_input_keys` (src/gpsl/client/validation/split_listing.py:175) are only in memory until that is
complete.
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


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


class SlowDataset(torch.utils.data.Dataset):
    def __init__(self, name, sample_count, has_ids):
        self.name, self.inputs = name, torch.randn(sample_count, 8, generator=torch.Generator().manual_seed(sample_count))
        if has_ids:
            self.sample_ids = [f"{name}/{index:x}-scan.png" for index in range(sample_count)]

    def __len__(self):
        return len(self.inputs)

    def __getitem__(self, index):
        time.sleep(0.01)
        with open("loaded-samples", "a") as file:
            print(self.name, index, file=file)
        return self.inputs[index].clone(), int(self.inputs[index, 0] > 0)


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return SlowDataset("training", 1000, self.config["has_ids"])

    def load_validation_dataset(self, client):
        return SlowDataset("validation", 50, self.config["has_ids"])
"""
SHIFT_COUNT, LOADS_PER_SHIFT = 4, 600


def run_case(is_control):
    settings = f"batch_size = 32\nmax_prefetch_bytes = 100_000_000\n[task]\nhas_ids = {json.dumps(is_control)}"
    with Deployment(settings, "a", TASK_SOURCE) as deployment:
        deployment.start_process("0")
        deployment.start_run()
        for shift_index in range(SHIFT_COUNT):
            deployment.write_file("loaded-samples", "")
            deployment.start_process("a")
            require_condition(lambda: deployment.read_file("loaded-samples").count("\n") >= LOADS_PER_SHIFT, 60, "a shift", 0.05)
            deployment.kill_process("a")
            run, last_load = deployment.get_status("run"), deployment.read_file("loaded-samples").splitlines()[-1]
            print(f"shift {shift_index}: phase {run['phase']}, epoch {run['epoch']}, last loaded sample: {last_load}")
            if run["epoch"] is not None:
                return 0
        return 1


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
