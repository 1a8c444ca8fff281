"""After a short I/O error on its upload records, a client never rechecks rows that only a follower holds, and a deleted
sample trains.

Promise: R12 (a connected client compares its untrained uploads in each session and interval, and "a deleted file is
dropped on record").

Client a uploads its rows, the backup copies them, and the run is paused. The backup's gateway then hangs and the leader
restarts, so only the backup has the rows. Client a deletes a file, restarts, and stays connected for 3 intervals of 10
s. A preloaded library fails reads of the upload records with EIO until its first recheck (the script needs `cc`). It
goes offline, the gateway recovers, and the run resumes. With `--control` there is no I/O error.

Expected: a later recheck reads the records and withdraws the row, so the sample is dropped on record.
Observed: the client logs that "their rows are uploaded again", but withdraws nothing. The deleted sample trains.

Cause: `_read_records` sets `_has_read_records` before the read, and does not reset it after an error
(src/gpsl/client/prefetch/recheck.py:166).
"""

import contextlib
import json
import os
import re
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


FAULT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    char marker[4096];
    snprintf(marker, sizeof marker, "%s/outage", getenv("FAULT_DIRECTORY"));
    if (strstr(path, "/uploads-") && (flags & O_ACCMODE) == O_RDONLY && access(marker, F_OK) == 0) return errno = EIO, -1;
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
"""
INTERVAL_S, DELETED_NUMBER = 10, 1100


def build_fault_library(deployment):
    """Return the environment that preloads `FAULT_SOURCE`."""
    deployment.write_file("faults.c", FAULT_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "faults.so", "faults.c", "-ldl"], cwd=deployment.directory, check=True)
    return {"LD_PRELOAD": str(deployment.directory / "faults.so"), "FAULT_DIRECTORY": str(deployment.directory)}


def find_gateway_id(replica):
    child_ids = [word for path in Path(f"/proc/{replica.pid}/task").glob("*/children") for word in path.read_text().split()]
    return next(int(id_) for id_ in child_ids if b"gateway-0" in Path(f"/proc/{id_}/cmdline").read_bytes())


def is_copy_complete(deployment):
    status = get_prefetch_status(deployment)
    return status.get("uploaded_client_count") and status["copied_bytes"] >= status["disk_bytes"] > 0


def run_case(is_control):
    settings = f"batch_size = 20\nmax_prefetch_bytes = 100_000_000\n[cluster]\ndeparture_timeout_s = {INTERVAL_S}"
    with Deployment(settings, "ab", TASK_SOURCE, replica_count=3) as deployment:
        write_samples(deployment, "a", range(1000, 1200))
        write_samples(deployment, "b", range(2000, 2040))
        for name in deployment.replica_names:
            deployment.start_process(name, "--gateways", "1")
        deployment.start_process("a")
        deployment.start_run()
        require_condition(lambda: is_copy_complete(deployment), 90, "the copy of the rows of client a")
        deployment.check_command("run", "pause")
        deployment.stop_process("a")
        status = json.loads(deployment.check_command("status", "--json"))
        gateway_id = find_gateway_id(deployment.processes[str(status["leader"]["prefetch"]["backup_id"])])
        os.kill(gateway_id, signal.SIGSTOP)
        deployment.kill_process(leader_name := str(status["leader_id"]))
        deployment.start_process(leader_name, "--gateways", "1")
        require_condition(lambda: get_prefetch_status(deployment).get("disk_bytes") == 0, 60, "a leader without rows")

        (deployment.directory / f"data/a/scan-{DELETED_NUMBER:x}-x.txt").unlink()
        if not is_control:
            deployment.write_file("outage", "")
        deployment.start_process("a", environment=build_fault_library(deployment))
        require_condition(lambda: deployment.read_file("a.log").count("joined run") > 1, 60, "the client's session")
        wait_until(lambda: re.search("cannot read the upload records|withdrawing", deployment.read_file("a.log")), 10, 0.1)
        (deployment.directory / "outage").unlink(missing_ok=True)
        if not wait_until(lambda: "withdrawing" in deployment.read_file("a.log"), 3 * INTERVAL_S):
            deployment.stop_process("a")
        os.kill(gateway_id, signal.SIGCONT)
        wait_until(lambda: "a" in deployment.processes or get_prefetch_status(deployment).get("disk_bytes"), 20)
        deployment.start_process("b")
        deployment.check_command("run", "resume")
        deployment.check_command("run", "wait", "--timeout", 60)
        is_trained = str(DELETED_NUMBER) in deployment.read_file("trained-labels").split()
        print(f"the deleted sample trained: {is_trained}; {deployment.get_status('run')['dropped_samples']} dropped samples")
        return int(is_trained)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
