"""`gpsl replicas change` loses the whole row store if it replaces both the leader and the backup.

Promises: R9 (a new leader fetches the copy, and commits resume with all clients offline; the store is lost only if
the leader and the backup both restart) and O12 (docs/guides/maintenance.md: "Training continues").

Both clients of a paused run with frozen client layers have uploaded over 500 steps ahead, and go offline. The operator
moves two of three replicas as documented. Every old replica runs until `gpsl replicas wait` has returned, and beyond.

Expected: the resumed run trains on the stored rows, as when the leader and the other follower move (`--control`).
Observed: the new set has no stored row, so no step commits until both clinics are online again. The removed replicas
still have all rows, but the new leader no longer fetches from them.

Cause: `ChangeGate.poll_readiness` (src/gpsl/consensus/raft/replica_change.py:19) awaits only the log.
`RowCopier._choose_backup` (src/gpsl/replica/coordinator/prefetch/copier.py:192) prefers the follower with most rows,
even one that the change removes, and `PeerLinks._open_link` (src/gpsl/replica/gateway/store/peer_links.py:108) refuses
a removed replica as a source.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


class Deployment(contextlib.ExitStack):
    """Replicas and clients as separate processes on loopback. Each host has its own working directory."""

    def __init__(self, settings, client_names="ab", replica_count=1, python=sys.executable):
        super().__init__()
        self.processes, self.client_names, self.python = {}, list(client_names), python
        self.replica_names = [f"replica{index}" for index in range(replica_count)]
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.callback(lambda: self.stop_processes(*self.processes))
        self.bundle_directory, self.client_options = self.directory / "bundles", []
        self.environment = os.environ | {"NO_PROXY": "*", "no_proxy": "*"}
        tables = [self.build_replica_table() for _ in self.replica_names]
        (self.directory / "clients.csv").write_text("\n".join(["name", *client_names]))
        (self.directory / "cluster.toml").write_text("\n".join(['[training]\ntask = "case_task:CaseTask"', settings, *tables]))
        for name in [*self.replica_names, *client_names]:
            (self.directory / name).mkdir()
        self.check_command("init", "cluster.toml", "--clients", "clients.csv")

    def build_replica_table(self):
        reservations = [self.enter_context(socket.socket()) for _ in range(2)]
        for reservation in reservations:
            reservation.bind(("127.0.0.1", 0))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        client_port, peer_port = (reservation.getsockname()[1] for reservation in reservations)
        return f'[[replicas]]\nhost = "127.0.0.1"\nclient_port = {client_port}\npeer_port = {peer_port}\n'

    def install_task(self, source):
        for host in [".", *self.replica_names, *self.client_names]:
            (self.directory / host / "case_task.py").write_text(source)

    def run_command(self, *arguments, timeout_s=120):
        command = [self.python, "-P", "-m", "gpsl", *map(str, arguments)]
        environment = self.environment | {"GPSL_BUNDLE": str(self.bundle_directory / "operator")}
        return subprocess.run(command, cwd=self.directory, env=environment, capture_output=True, text=True, timeout=timeout_s)

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"gpsl {arguments} exited with {result.returncode}: {' '.join(result.stderr.split())}")
        return result.stdout

    def get_status(self):
        return json.loads(self.run_command("status", "--json").stdout or "{}")

    def start_processes(self, *names):
        for name in names:
            if name in self.client_names:
                arguments = ["client", "--bundle", self.bundle_directory / "clients" / name, *self.client_options]
                arguments += ["--data-dir", self.directory / name]
            else:
                bundle = self.bundle_directory / "replicas" / name.removeprefix("replica")
                arguments = ["coordinator", "--bundle", bundle, "--listen-host", "127.0.0.1", "--gateways", "1"]
            command = [self.python, "-P", "-m", "gpsl", *arguments, "--state-dir", self.directory / name / "state"]
            with (self.directory / f"{name}.log").open("a") as log_file:
                self.processes[name] = subprocess.Popen(
                    command, cwd=self.directory / name, env=self.environment, stdout=log_file, stderr=log_file
                )

    def stop_processes(self, *names):
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.terminate()
        for process in processes:
            process.wait()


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
        time.sleep(0.1)  # Leaves time for the pause.
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(ord(client.data_dir.name), 3000)

    def load_validation_dataset(self, client):
        return build_dataset(1000 + ord(client.data_dir.name), 200)
"""


def get_store(deployment):
    return (deployment.get_status().get("leader") or {}).get("prefetch") or {}


def is_copied(deployment):
    store = get_store(deployment)
    return store.get("lead_steps", 0) > 500 and store["copied_bytes"] and not store["uncopied_bytes"]


def replace_replicas(deployment, positions):
    cluster_path = deployment.directory / "cluster.toml"
    header, *tables = cluster_path.read_text().split("[[replicas]]")
    tables = [deployment.build_replica_table() if i in positions else f"[[replicas]]{t}" for i, t in enumerate(tables)]
    cluster_path.write_text(header + "".join(tables))
    deployment.check_command("replicas", "change", "cluster.toml", "--output-dir", "new-replicas")
    for position in positions:
        bundle_directory = deployment.directory / "new-replicas" / str(position)
        replica_id = json.loads((bundle_directory / "bundle.json").read_text())["identity"]["name"]
        bundle_directory.rename(deployment.bundle_directory / "replicas" / replica_id)
        (deployment.directory / f"replica{replica_id}").mkdir()
        (deployment.directory / f"replica{replica_id}" / "case_task.py").write_text(TASK_SOURCE)
        deployment.start_processes(f"replica{replica_id}")
    deployment.check_command("replicas", "wait", "--timeout", 100)


def run_case(is_control):
    with Deployment("batch_size = 16\nepochs = 3\nmax_prefetch_bytes = 100_000_000", replica_count=3) as deployment:
        deployment.install_task(TASK_SOURCE)
        deployment.start_processes(*deployment.replica_names, "a", "b")
        deployment.check_command("run", "start", "cluster.toml", "--no-check", "--timeout", 90)
        require_condition(lambda: get_store(deployment).get("lead_steps", 0) > 800, 90, "upload of two epochs")
        deployment.check_command("run", "pause")
        deployment.stop_processes("a", "b")
        require_condition(lambda: is_copied(deployment), 30, "copy of the stored rows")

        status = deployment.get_status()
        paused_step, store = status["run"]["committed_steps"], status["leader"]["prefetch"]
        (other_id,) = {0, 1, 2} - {status["leader_id"], store["backup_id"]}
        replace_replicas(deployment, sorted([status["leader_id"], other_id if is_control else store["backup_id"]]))
        deployment.check_command("run", "resume")

        def count_new_steps():
            return (deployment.get_status().get("run") or {}).get("committed_steps", paused_step) - paused_step

        has_trained = wait_until(lambda: count_new_steps() >= 50, 45)
        print(
            f"disk_bytes: {store['disk_bytes']} before the change, {get_store(deployment).get('disk_bytes')} after; "
            f"steps since the pause: {count_new_steps()}"
        )
        return int(not has_trained)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
