"""After a replica has restarted its trainer and gateways during a copy, it never again holds the row store's copy.

Promises: R9 (one follower holds a copy, from which a new leader fetches) and C14 (hung processes are restarted after
120 s).

Client a uploads 40 MB of rows, while client b stays offline, so nothing trains. The backup's gateway gets SIGSTOP as
soon as its copy has begun, and its replica replaces it 120 s later. The other follower is then stopped, so only this
replica can hold the copy. With `--control` the gateway gets SIGCONT after 10 s, and is not replaced.

Expected: the replica becomes the backup, and `uncopied_bytes` falls to 0.
Observed: it is a follower without a problem, and the named backup, but it copies nothing. A failover would need the
offline clinics' rows again.

Cause: `handle_worker_restart` (src/gpsl/replica/coordinator/core.py:202) resets the store's transfers, but not
`RowCopier._fetches` or `_transit_bytes`. Each tick then finds an overdue fetch, forgets the leader and closes the link
to it (src/gpsl/replica/coordinator/prefetch/copier.py:100-108), and the stale bytes exceed the transit limit (line
182).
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
TASK_SOURCE = TASK_SOURCE.replace("Linear(8, 8)", "Linear(8, 4096)").replace("Linear(8, 2)", "Linear(4096, 2)")
TASK_SOURCE = TASK_SOURCE.replace("randn(640,", "randn(4000,")
MIN_STORED_BYTES = 30_000_000


def find_gateway_id(replica):
    child_ids = [word for path in Path(f"/proc/{replica.pid}/task").glob("*/children") for word in path.read_text().split()]
    return next(int(id_) for id_ in child_ids if b"gateway-0" in Path(f"/proc/{id_}/cmdline").read_bytes())


def has_row_files(deployment, name):
    return any(path.stat().st_size > 2**16 for path in (deployment.directory / "state" / name).glob("prefetch/gpsl-rows-*"))


def get_prefetch_status(deployment):
    return deployment.get_status("leader").get("prefetch") or {}


def is_copy_complete(deployment, name):
    status = get_prefetch_status(deployment)
    return status.get("backup_id") == int(name) and status["copied_bytes"] >= MIN_STORED_BYTES and not status["uncopied_bytes"]


def run_case(is_control):
    with Deployment("batch_size = 32\nmax_prefetch_bytes = 80_000_000", "ab", TASK_SOURCE, replica_count=3) as deployment:
        for name in deployment.replica_names:
            deployment.start_process(name, "--gateways", "1")
        deployment.start_run()
        deployment.start_process("a")
        leader_name = str(json.loads(deployment.check_command("status", "--json"))["leader_id"])
        follower_names = [name for name in deployment.replica_names if name != leader_name]
        gateway_ids = {name: find_gateway_id(deployment.processes[name]) for name in follower_names}
        require_condition(lambda: any(has_row_files(deployment, n) for n in follower_names), 60, "the copy's start", 0.001)
        backup_name, other_name = sorted(follower_names, key=lambda name: not has_row_files(deployment, name))
        os.kill(gateway_ids[backup_name], signal.SIGSTOP)
        if is_control:
            wait_until(lambda: "has not run" in deployment.read_file(f"{backup_name}.log"), 10)
            os.kill(gateway_ids[backup_name], signal.SIGCONT)
        else:
            require_condition(lambda: "restarting the trainer" in deployment.read_file(f"{backup_name}.log"), 150, "the restart")
        deployment.stop_process("a")

        def is_healthy_follower():
            replica = deployment.get_status("replicas")[int(backup_name)]
            return replica["role"] == "follower" and not replica["problem"]

        require_condition(is_healthy_follower, 30, "the replica's recovery")
        deployment.stop_process(other_name)
        is_copied = wait_until(lambda: is_copy_complete(deployment, backup_name), 30)
        status = get_prefetch_status(deployment)
        print(
            f"replica {backup_name}:",
            {key: status[key] for key in ("backup_id", "disk_bytes", "copied_bytes", "uncopied_bytes")},
        )
        return int(not is_copied) if status["disk_bytes"] >= MIN_STORED_BYTES else 2


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
