"""A revoked clinic's stored rows stay on the replica's disk after one failed deletion, or after a stall of that disk.

Promise: R7 ("Every replica deletes a client's rows when ... a certificate of it is revoked").

Clients a and b upload the rows of several epochs, one file each, while client c stays offline. A preloaded library
injects the disk faults (the script needs `cc`):
1. One `unlink` fails with EIO while a is revoked.
2. The disk stalls for over 30 s, b is revoked meanwhile, and the disk recovers.
With `--control` there are no faults.

Expected: both clients' files are deleted once the disk works again.
Observed: all files of both stay, although only one call has failed for a. `gpsl status` reports 0 stored bytes and no
problem.

Cause: `_delete_ranges` ends a whole batch at the first `OSError`, and `report_deletion` reports it as done
(src/gpsl/replica/gateway/store/blocks.py:178-185 and :90). After a stall, `DiskThread` runs every job against
`_HungDisk` (src/gpsl/replica/gateway/store/disk_thread.py:46-62). Nothing repeats a deletion before the replica exits.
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
import torch
from torch import nn

import gpsl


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
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.data_dir.name)))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""
FAULT_SOURCE = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void format_marker_path(char *buffer, const char *name) {
    snprintf(buffer, 4096, "%s/%s", getenv("FAULT_DIRECTORY"), name);
}

static void wait_for_disk(void) {
    char marker[4096];
    format_marker_path(marker, "stall");
    while (access(marker, F_OK) == 0) usleep(50000);
}

int unlink(const char *path) {
    int (*real_unlink)(const char *) = dlsym(RTLD_NEXT, "unlink");
    char marker[4096];
    format_marker_path(marker, "fail-once");
    if (strstr(path, "gpsl-rows-")) {
        wait_for_disk();
        if (real_unlink(marker) == 0) return errno = EIO, -1;
    }
    return real_unlink(path);
}

int statvfs64(const char *path, void *status) {
    if (strstr(path, "/prefetch")) wait_for_disk();
    return ((int (*)(const char *, void *))dlsym(RTLD_NEXT, "statvfs64"))(path, status);
}
"""
EPOCH_COUNT = 3


def build_fault_library(deployment):
    """Return the environment that preloads `FAULT_SOURCE`."""
    deployment.write_file("faults.c", FAULT_SOURCE)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "faults.so", "faults.c", "-ldl"], cwd=deployment.directory, check=True)
    return {"LD_PRELOAD": str(deployment.directory / "faults.so"), "FAULT_DIRECTORY": str(deployment.directory)}


def list_row_files(deployment):
    return {path.name for path in (deployment.directory / "state/0/prefetch").glob("gpsl-rows-*") if path.name != "gpsl-rows-1"}


def get_prefetch_status(deployment):
    return deployment.get_status("leader").get("prefetch") or {}


def upload_rows(deployment, name):
    """Return the files that the client's upload has added."""
    earlier_files = list_row_files(deployment)
    deployment.start_process(name)
    require_condition(lambda: len(list_row_files(deployment) - earlier_files) >= EPOCH_COUNT, 60, f"the upload of {name}")
    deployment.stop_process(name)
    return list_row_files(deployment) - earlier_files


def run_case(is_control):
    settings = f"batch_size = 32\nepochs = {EPOCH_COUNT}\nmax_prefetch_bytes = 100_000_000"
    with Deployment(settings, "abc", TASK_SOURCE) as deployment:
        deployment.start_process("0", "--gateways", "1", environment=build_fault_library(deployment))
        deployment.start_run()
        files = {name: upload_rows(deployment, name) for name in "ab"}
        if not is_control:
            deployment.write_file("fail-once", "")
        deployment.check_command("clients", "revoke", "a")
        require_condition(lambda: not (deployment.directory / "fail-once").exists(), 20, "the failed unlink")
        if not is_control:
            deployment.write_file("stall", "")
            require_condition(lambda: get_prefetch_status(deployment).get("disk_problem"), 60, "the disk's timeout")
        deployment.check_command("clients", "revoke", "b")
        require_condition(lambda: get_prefetch_status(deployment).get("disk_bytes") == 0, 20, "an empty store in the status")
        (deployment.directory / "stall").unlink(missing_ok=True)
        require_condition(lambda: not get_prefetch_status(deployment)["disk_problem"], 60, "the disk's recovery")
        wait_until(lambda: not list_row_files(deployment) & (files["a"] | files["b"]), 35)
        remaining = {name: files[name] & list_row_files(deployment) for name in files}
        for name in files:
            print(f"client {name}: {len(remaining[name])} of {len(files[name])} files remain")
        return int(any(remaining.values()))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
