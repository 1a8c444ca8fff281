"""A large client that reports first is needed online again at the epoch's end, although it has uploaded everything.

Promises: R4 ("The start and each epoch need one report from every client, at any time") and R3 (a client times out
only while a window lacks its rows). offline-clients.md: the next epoch needs "Every client's recorded inventory".

The client layers are frozen, and the row store holds the whole run. Client a has 20,000 samples, and five others have
140 each. Client a is online first. It reports all epochs, uploads all rows and goes offline. Then the others start.
Expected: the run finishes without a, as it does if one small client has reported before a (`--control`).
Observed: it stops after step 80 of 162 and waits for a, while the status shows a lead of all remaining steps and that
all clients have uploaded the epoch. After `departure_timeout_s` (24 hours), a would time out.

Cause: until all clients have reported, `RunState.estimate_pool_size` (src/gpsl/ledger/run_state.py:239) counts each
missing client as an average of the reported ones. `InventoryRecorder.request_inventory`
(replica/coordinator/epoch/recorder.py:43) derives the number of boundary candidates from half of that estimate, which
is too few if the first clients are over twice the average size. Nothing requests more once the pool is known. Only at
the boundary does `RecordedRound.adopt_inventory` (epoch/recorded_round.py:60) reject the recorded inventory.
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
    """One replica and one `gpsl client` process for each of `client_names`, in a temporary directory."""

    def __init__(self, settings, client_names, task_source):
        super().__init__()
        self.processes, self.client_names = {}, client_names
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: [self.stop_process(name) for name in list(self.processes)])
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.environment = os.environ | {"GPSL_BUNDLE": "bundles/operator", "NO_PROXY": "*", "no_proxy": "*"}
        (self.directory / "case_task.py").write_text(task_source)
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text(
            f'[training]\ntask = "case_task:CaseTask"\n{settings}\n'
            f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {self.client_port}\npeer_port = {peer_port}\n'
        )
        for name in client_names:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def run_command(self, *arguments):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=120)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_run_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}").get("run") or {}

    def start_process(self, name):
        if name == "replica":
            arguments = ["coordinator", "--bundle", "bundles/replicas/0", "--listen-host", "127.0.0.1"]
        else:
            arguments = ["client", "--bundle", f"bundles/clients/{name}", "--data-dir", self.directory / name]
        command = [sys.executable, "-P", "-m", "gpsl", *arguments, "--state-dir", f"state-{name}"]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_all(self):
        for name in ["replica", *self.client_names]:
            self.start_process(name)

    def stop_process(self, name):
        if process := self.processes.pop(name, None):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


STALL_TIMEOUT_S = 40
STABLE_DURATION_S = 8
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
        name = client.data_dir.name
        inputs = torch.randn(20_000 if name == "a" else 140, 8, generator=torch.Generator().manual_seed(ord(name)))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""


def get_prefetch_status(deployment):
    status = json.loads(deployment.run_command("status", "--json").stdout or "{}")
    return (status.get("leader") or {}).get("prefetch") or {}


def wait_for_uploads(deployment, client_count):
    """Wait until `client_count` clients have uploaded the first epoch, and the store has stopped growing."""
    if not wait_until(lambda: get_prefetch_status(deployment).get("uploaded_client_count") == client_count, 90):
        raise RuntimeError(f"fewer than {client_count} clients have uploaded the first epoch")
    while True:
        disk_bytes = get_prefetch_status(deployment)["disk_bytes"]
        if not wait_until(lambda: get_prefetch_status(deployment)["disk_bytes"] != disk_bytes, STABLE_DURATION_S):
            return


def run_case(is_control):
    settings = "batch_size = 256\nepochs = 2\nmax_prefetch_bytes = 100_000_000"
    with Deployment(settings, "abcdef", TASK_SOURCE) as deployment:
        deployment.start_process("replica")
        deployment.check_command("run", "start", "cluster.toml", "--timeout", 90)
        for client_count, name in enumerate("ba" if is_control else "a", 1):
            deployment.start_process(name)
            wait_for_uploads(deployment, client_count)
        deployment.stop_process("a")
        for name in set("bcdef") - deployment.processes.keys():
            deployment.start_process(name)
        if not wait_until(lambda: deployment.get_run_status().get("committed_steps"), 120):
            raise RuntimeError("no step has committed")
        is_finished = wait_until(lambda: deployment.get_run_status().get("phase") == "finished", STALL_TIMEOUT_S)
        print(deployment.run_command("status").stdout)
        return int(not is_finished)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
