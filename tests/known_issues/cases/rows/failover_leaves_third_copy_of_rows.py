"""After a failover without a restart, three replicas hold the clinics' stored rows and their keys.

Promises: P3 and R9. docs/guides/privacy-officer.md: the rows are "encrypted files on the leader and one follower".

The leader of a paused run is itself paused until the follower without rows has taken over, and then continues.
With `--control`, no process is paused.

Expected: once the new leader has fetched the store, at most two replicas hold rows.
Observed: all three hold the whole store, and `gpsl status` names only one copy. The extra copy stays until its rows have trained.

Cause: a follower deletes rows only for committed entries. `RowCopier.handle_inventory`
(src/gpsl/replica/coordinator/prefetch/copier.py:132) learns that another replica is the backup, but keeps its own streams.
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
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, task_source, client_names="ab", replica_count=1):
        super().__init__()
        self.processes, self.client_names, self.task_source = {}, list(client_names), task_source
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes, signal_number=signal.SIGKILL))
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*", "GPSL_BUNDLE": "bundles/operator"}
        self.client_ports, self.listen_host = [], "127.0.0.1"
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [".", *self.replica_names, *client_names]:
            self.install_task(name)
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        self.client_ports.append(client_port)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def install_task(self, host):
        (self.directory / host).mkdir(exist_ok=True)
        (self.directory / host / "case_task.py").write_text(self.task_source)

    def run_command(self, *arguments, timeout_s=120):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        return subprocess.run(
            command, cwd=self.directory, env=self.environment, capture_output=True, text=True, timeout=timeout_s
        )

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def get_section(self, *keys):
        """Return a nested object of `gpsl status --json`, or an empty one if it is null."""
        section = self.get_status()
        for key in keys:
            section = section.get(key) or {}
        return section

    def start_process(self, name, *arguments, host="."):
        command = [sys.executable, "-P", "-m", "gpsl", *map(str, arguments)]
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = subprocess.Popen(
                command, cwd=self.directory / host, env=self.environment, stdout=log_file, stderr=log_file, process_group=0
            )

    def start_replica(self, name, *options):
        bundle = f"../bundles/replicas/{name.removeprefix('replica')}"
        options = ["--state-dir", "state", "--listen-host", self.listen_host, "--gateways", 1, *options]
        self.start_process(name, "coordinator", "--bundle", bundle, *options, host=name)

    def start_client(self, name, *options, host=None):
        host = host or name
        options = ["--state-dir", "state", "--data-dir", self.directory / name, *options]
        self.start_process(host, "client", "--bundle", f"../bundles/clients/{name}", *options, host=host)

    def start_processes(self, *names):
        for name in names:
            (self.start_client if name in self.client_names else self.start_replica)(name)

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal_number)
        for process in processes:
            process.wait()

    def count_row_bytes(self, name):
        """Return the allocated bytes of the files in a replica's prefetch directory."""
        byte_count = 0
        for path in (self.directory / name / "state" / "prefetch").rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512 if path.is_file() else 0
        return byte_count


def wait_until(condition, timeout_s):
    """Return whether `condition` became true."""
    deadline = time.monotonic() + timeout_s
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return bool(is_true)


def require_condition(condition, timeout_s, description):
    if not wait_until(condition, timeout_s):
        raise TimeoutError(f"no {description} within {timeout_s} s")


TASK_SOURCE = """
import time

import torch
from torch import nn

import gpsl


def build_dataset(seed, row_count):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 16).requires_grad_(False)

    def build_server_model(self):
        return nn.Linear(16, 2)

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        time.sleep(0.1)
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 3000)
"""


def is_copied(deployment):
    store = deployment.get_section("leader", "prefetch")
    return store.get("copied_bytes") and not store["uncopied_bytes"]


def run_case(is_control):
    settings = "batch_size = 16\nepochs = 3\nmax_prefetch_bytes = 100_000_000\n[cluster]\nelection_timeout_ms = 1000"
    with Deployment(settings, TASK_SOURCE, replica_count=3) as deployment:
        deployment.start_processes(*deployment.replica_names, "a", "b")
        require_condition(lambda: deployment.get_status().get("leader_id") is not None, 60, "leader")
        leader_id = deployment.get_status()["leader_id"]
        leader, successor = (f"replica{(leader_id + offset) % 3}" for offset in range(2))
        deployment.stop_processes(successor)  # It campaigns first, and must not become the backup.
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        require_condition(lambda: deployment.get_section("leader", "prefetch").get("lead_steps", 0) > 500, 90, "upload")
        deployment.check_command("run", "pause")
        require_condition(lambda: is_copied(deployment), 30, "copy of the stored rows")
        deployment.start_processes(successor)
        require_condition(lambda: not any(r["problem"] for r in deployment.get_status()["replicas"]), 60, "recovery")
        if not is_control:
            os.killpg(deployment.processes[leader].pid, signal.SIGSTOP)
            require_condition(lambda: deployment.get_status().get("leader_id") == int(successor[-1]), 30, "failover")
            os.killpg(deployment.processes[leader].pid, signal.SIGCONT)
            require_condition(lambda: deployment.count_row_bytes(successor) and is_copied(deployment), 30, "fetch")

        def count_disk_bytes():
            return {name: deployment.count_row_bytes(name) for name in deployment.replica_names}

        has_two_copies = wait_until(lambda: not all(count_disk_bytes().values()), 45)
        print(f"bytes of rows on disk: {count_disk_bytes()}")
        return int(not has_two_copies)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
