"""A continuation of a run in shifts never starts if the leader changes between the shifts.

Promises: R1 (with frozen client layers and a row store, "no two clients need be online together") and C1.
docs/reference/offline-clients.md admits that a continuation needs all reports "within one leader's term".

A run of clients a and b, whose last step has borrowed samples, is continued for a second epoch. They then work in 4
alternating shifts, and each stays until the leader awaits nothing of it. The leader changes between two shifts.
With `--control` it does not.

Expected: the added epoch commits steps by the fourth shift, as in the control.
Observed: after each failover the leader awaits the client of the previous shift again, and no step commits.

Cause: the recount of a provisional epoch is an `InventoryRound` in the leader's memory, and not a `RecordedRound`,
whose reports are ledger entries (src/gpsl/replica/coordinator/epoch/opener.py:103, `RunState.records_inventories`).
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
FIRST_STEP_COUNT, IDLE_DURATION_S = 43, 4


def wait_for_end_of_shift(deployment, name):
    """Return once the client has had a session, and not been awaited, for `IDLE_DURATION_S`."""
    busy_at = time.monotonic()

    def is_idle():
        nonlocal busy_at
        leader = deployment.get_status("leader")
        if not leader.get("connected_clients") or name in (awaited["client"] for awaited in leader["awaited"]):
            busy_at = time.monotonic()
        return time.monotonic() > busy_at + IDLE_DURATION_S

    require_condition(is_idle, 60, f"the end of the shift of client {name}")


def get_leader_id(deployment):
    return json.loads(deployment.run_command("status", "--json").stdout)["leader_id"]


def cause_failover(deployment):
    """Suspend the leader until another replica leads. Every replica keeps its stored rows."""
    leader_id = get_leader_id(deployment)
    os.killpg(process_id := deployment.processes[str(leader_id)].pid, signal.SIGSTOP)
    require_condition(lambda: get_leader_id(deployment) not in (None, leader_id), 30, "a new leader")
    os.killpg(process_id, signal.SIGCONT)


def run_case(is_control):
    with Deployment("batch_size = 30\nmax_prefetch_bytes = 100_000_000", "ab", TASK_SOURCE, replica_count=3) as deployment:
        deployment.start_all()
        deployment.start_run("--wait")
        deployment.stop_process("a")
        deployment.stop_process("b")
        deployment.check_command("run", "continue", "--epochs", 2)
        for shift_index, name in enumerate("abab"):
            if shift_index and not is_control:
                cause_failover(deployment)
            deployment.start_process(name)
            wait_for_end_of_shift(deployment, name)
            run, leader = deployment.get_status("run"), deployment.get_status("leader")
            awaited_names = [awaited["client"] for awaited in leader["awaited"]]
            print(f"shift of {name}: epoch {run['epoch']}, {run['committed_steps']} steps, awaited: {awaited_names}")
            if run["committed_steps"] > FIRST_STEP_COUNT:
                return 0
            deployment.stop_process(name)
        return 1


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
