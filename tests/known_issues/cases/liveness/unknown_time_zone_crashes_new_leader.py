"""A replica whose time zone database lacks the run's `time_zone` crashes whenever it becomes the leader.

Promises: C4 (a new leader continues from the last commit) and O17 (a replica that cannot train the run still votes).

Only the first leader has the newer database, which `PYTHONTZPATH` provides: it has a zone that the others lack, as
America/Coyhaique was missing before tzdata 2025b. The run's hours cover the whole day. The leader is then restarted.
With `--control` all replicas have the zone.

Expected: no replica exits. Those without the zone hand over, or the run is refused or paused with the cause.
Observed: the replica that wins the election exits with 1, with a message that calls the valid zone invalid.

Cause: only the leader checks the zone when a run starts (src/gpsl/replica/coordinator/operator/run_requests.py:48), and
`RunLeader.__init__` does not handle the `ConfigurationError` (src/gpsl/replica/coordinator/run_leader.py:96).
"""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import tzdata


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
        return nn.Linear(8, 8)

    def build_server_model(self):
        return nn.Linear(8, 2)

    def build_optimizer(self, parameters):
        return torch.optim.SGD(parameters, lr=0.01)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        inputs = torch.randn(640, 8, generator=torch.Generator().manual_seed(ord(client.data_dir.name[0])))
        return torch.utils.data.TensorDataset(inputs, (inputs[:, 0] > 0).long())
"""
ZONE_NAME = "America/Newer_Zone"
SETTINGS = f'batch_size = 32\n[cluster]\ntraining_hours = "00:00-24:00"\ntime_zone = "{ZONE_NAME}"'


def start_replica(deployment, name):
    deployment.start_process(name, environment={"PYTHONTZPATH": str(deployment.directory / "zones" / name)})


def list_exited_replicas(deployment):
    return [name for name in deployment.replica_names if deployment.processes[name].poll() is not None]


def install_zone(deployment, name):
    (path := deployment.directory / "zones" / name / ZONE_NAME).parent.mkdir(parents=True)
    shutil.copy(Path(tzdata.__file__).parent / "zoneinfo/UTC", path)


def run_case(is_control):
    with Deployment(SETTINGS, "a", TASK_SOURCE, replica_count=3) as deployment:
        for name in deployment.replica_names:
            start_replica(deployment, name)
        deployment.start_process("a")
        require_condition(lambda: deployment.run_command("status").returncode == 0, 90, "the first leader")
        leader_name = str(json.loads(deployment.check_command("status", "--json"))["leader_id"])
        for name in deployment.replica_names if is_control else [leader_name]:
            install_zone(deployment, name)
        deployment.environment["PYTHONTZPATH"] = str(deployment.directory / "zones" / leader_name)
        result = deployment.run_command("run", "start", "cluster.toml", "--no-check", "--pause-at", 5, "--wait", "--timeout", 90)
        if result.returncode and not list_exited_replicas(deployment):
            print(f"refused: {result.stderr}")
            return 0 if "replica" in result.stderr and ZONE_NAME in result.stderr and not is_control else 2
        deployment.stop_process(leader_name)
        start_replica(deployment, leader_name)
        deployment.run_command("run", "resume")
        wait_until(lambda: list_exited_replicas(deployment) or deployment.get_status("run").get("phase") == "finished", 60)
        for name in (exited_names := list_exited_replicas(deployment)):
            print(
                f"replica {name} exited with {deployment.processes[name].poll()}:",
                deployment.read_file(f"{name}.log").splitlines()[-1],
            )
        print("roles:", [replica["role"] for replica in deployment.get_status("replicas")])
        if is_control and deployment.get_status("run")["phase"] != "finished":
            return 2
        return int(bool(exited_names))


if __name__ == "__main__":
    try:
        sys.exit(run_case(is_control="--control" in sys.argv))
    except Exception as error:
        print(f"setup failed: {error!r}")
        sys.exit(2)
