"""After a failed trial, the successor waits 30 s for a client that the same leader has seen leave.

Promise: S6 (an epoch's opening awaits a departed client "not at all if dropped or seen to go by this leader").

Client b leaves with `gpsl client --leave` during a trial, which then fails. No failover occurs. With `--control`, the
operator drops b instead.

Expected: the successor's first epoch opens once client a has reported.
Observed: `gpsl status` says that the next commit waits for b, for 30 s.

Cause: the successor inherits the departure, but gets a new `RunLeader`, whose `Presence.offline_clients` is empty
(src/gpsl/replica/coordinator/membership/presence.py:22). So it applies the rule for an earlier leader's departures.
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
        for port in range(int(os.environ.get("CASE_FIRST_PORT", 21500)), 22000):
            with contextlib.suppress(OSError):
                reservation.bind(("127.0.0.1", port))
                break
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


TASK_SOURCE = """
import torch
from torch import nn

import gpsl


def build_dataset(row_count, seed):
    inputs = torch.randn(row_count, 8, generator=torch.Generator().manual_seed(seed))
    return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())


class CaseTask(gpsl.Task):
    def build_client_model(self):
        return nn.Linear(8, 2)

    def build_server_model(self):
        return nn.Sequential(nn.Linear(2, 32), nn.ReLU(), nn.Linear(32, 2))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters, lr=0.0003)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return build_dataset(41_000 if client.data_dir.name == "a" else 400, 0)

    def load_validation_dataset(self, client):
        return build_dataset(500, 1)
"""
SETTINGS = "batch_size = 4\nepochs = 1\nautomatic_schedule = true"


def run_case(is_control):
    with Deployment(SETTINGS, ["a", "b"], TASK_SOURCE) as deployment:
        deployment.start_all()
        deployment.start_run("--pause-at", 1)
        deployment.check_command("run", "wait", "--step", 1)
        deployment.stop_process("b")
        if is_control:
            deployment.check_command("clients", "drop", "b")
        else:
            deployment.start_process("b", "--leave")
            if deployment.processes["b"].wait():
                raise RuntimeError("gpsl client --leave failed")
        deployment.check_command("run", "resume")
        if not wait_until(lambda: deployment.get_status("run")["predecessor"], 100):
            raise RuntimeError("the run has no failed trial")
        deadline, awaited_times = time.monotonic() + 100, []
        while not deployment.get_status("run")["committed_steps"] and time.monotonic() < deadline:
            if any(item["client"] == "b" for item in deployment.get_status("leader").get("awaited", ())):
                awaited_times.append(time.monotonic())
            time.sleep(0.5)
        awaited_s = awaited_times[-1] - awaited_times[0] if awaited_times else 0
        print(f"the successor awaited the departed client b for {awaited_s:.0f} s")
        return int(awaited_s > 10)


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
