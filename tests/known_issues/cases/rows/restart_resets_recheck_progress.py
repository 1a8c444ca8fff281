"""A client that restarts between its rechecks compares the same first rows each time, so a deleted later sample trains.

Promise: R12, and docs/reference/offline-clients.md: "A comparison takes at most a tenth of the interval, and the next
one continues it."

Client a has 160 samples of 20 ms each and no `get_sample_versions`, and uploads them while b is offline. A recheck has
1 s, so 3 or 4 cover all rows. The file of a sample near the end of the upload is deleted. Client a then has 6 sessions
with one recheck each, as a clinic that is switched on for short hours. With `--control` it stays up for as many
rechecks.

Expected: the deleted sample is dropped on record.
Observed: every session loads the same first samples, and the deleted one trains.

Cause: `Rechecker` keeps each chunk's last round only in memory (src/gpsl/client/prefetch/recheck.py:52-58), and
`_read_records` gives all chunks round 0 (line 171), so the order is by rank again.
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

from gpsl.sampling import iterate_batches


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


def require_condition(condition, timeout_s, description, interval_s=1):
    if not wait_until(condition, timeout_s, interval_s):
        raise RuntimeError(f"timeout after {timeout_s} s: {description}")


TASK_SOURCE = """
import os
import time

import torch
from torch import nn

import gpsl


class FileDataset(torch.utils.data.Dataset):
    stores_samples = False

    def __init__(self, directory):
        self.directory = directory
        self.sample_ids = (directory / "index.csv").read_text().split()

    def __len__(self):
        return len(self.sample_ids)

    def __getitem__(self, index):
        number = int((self.directory / self.sample_ids[index]).read_text())
        # LOAD_HOOK
        return torch.randn(8, generator=torch.Generator().manual_seed(number)), number
    # DATASET_METHODS


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 8).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        if len(labels) == 20:
            with open("trained-labels", "a") as file:
                print(*labels.tolist(), file=file)
        return nn.functional.cross_entropy(outputs, labels % 2)

    def load_dataset(self, client):
        return FileDataset(client.data_dir)
"""


def write_samples(deployment, name, numbers):
    """Each sample's label is its number, which the Task's loss logs."""
    deployment.write_file(f"data/{name}/index.csv", "\n".join(f"scan-{number:x}-x.txt" for number in numbers))
    for number in numbers:
        deployment.write_file(f"data/{name}/scan-{number:x}-x.txt", str(number))


def get_prefetch_status(deployment):
    return deployment.get_status("leader").get("prefetch") or {}


LOAD_HOOK_SOURCE = """
        time.sleep(0.02)
        with open(f"loaded-{self.directory.name}", "a") as file:
            print(number, file=file)
"""
INTERVAL_S, RECHECK_COUNT, IDLE_DURATION_S = 10, 6, 1.5


def read_loaded_numbers(deployment):
    return deployment.read_file("loaded-a").split()


def wait_for_end_of_loads(deployment):
    path = deployment.directory / "loaded-a"
    require_condition(
        lambda: len(read_loaded_numbers(deployment)) > 10 and time.time() > path.stat().st_mtime + IDLE_DURATION_S,
        60,
        "a recheck",
        0.1,
    )


def run_case(is_control):
    settings = f"batch_size = 20\nclient_chunk_size = 10\nmax_prefetch_bytes = 100_000_000\n[cluster]\ndeparture_timeout_s = {INTERVAL_S}"
    with Deployment(settings, "ab", TASK_SOURCE.replace("        # LOAD_HOOK", LOAD_HOOK_SOURCE)) as deployment:
        write_samples(deployment, "a", range(1000, 1160))
        write_samples(deployment, "b", range(2000, 2040))
        deployment.start_process("0")
        deployment.start_process("a")
        deployment.start_run()
        require_condition(lambda: get_prefetch_status(deployment).get("uploaded_client_count"), 90, "the upload of client a")
        wait_for_end_of_loads(deployment)
        batches = iterate_batches([160, 40], batch_size=20, epochs=1, seed=1)
        order = [index for clients, indices, _ in batches for client, index in zip(clients, indices) if client == 0]
        deleted_path = sorted((deployment.directory / "data/a").glob("*.txt"))[order[-15]]
        deleted_number = deleted_path.read_text()
        deleted_path.unlink()
        for _ in range(RECHECK_COUNT):
            if is_control:
                wait_until(lambda: "withdrawing" in deployment.read_file("a.log"), INTERVAL_S)
            elif "withdrawing" not in deployment.read_file("a.log"):
                deployment.stop_process("a")
                deployment.write_file("loaded-a", "")
                deployment.start_process("a")
                wait_for_end_of_loads(deployment)
                print(f"a session's recheck ended at rank {order.index(int(read_loaded_numbers(deployment)[-1]) - 1000)} of 160")
        if "withdrawing" not in deployment.read_file("a.log"):
            deployment.stop_process("a")
        deployment.start_process("b")
        deployment.check_command("run", "wait", "--timeout", 90)
        is_trained = deleted_number in deployment.read_file("trained-labels").split()
        print(f"the deleted sample trained: {is_trained}; {deployment.get_status('run')['dropped_samples']} dropped samples")
        return int(is_trained)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
